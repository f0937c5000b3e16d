# `put -` ignored the umask

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** With the umask 077, a new file had the mode 0644.
- **Cause.** The mode was a constant.
- **Fix.** The umask narrows it.
- **Cost.** None.
- **Test.** `TestPutOfStdinAppliesUmask`
