# `put -` dropped the group's rights

- **Found by** an independent model that tested the fixes of the file commands.
- **Symptom.** With umask 027, the file had mode 0600.
- **Cause.** The rights were withheld until the source's group was set, and a stream has none.
- **Fix.** A stream gets its mode under the group with which it is created.
- **Cost.** None.
- **Test.** `TestPutOfStreamKeepsGroupRights`
