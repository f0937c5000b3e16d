# `put -r` and `get -r` dropped the sticky bit

- **Found by** an independent model that tested access control.
- **Symptom.** Mode 1777 became 0777. An inherited setgid bit was lost too.
- **Cause.** The final `chmod` had only the nine permission bits.
- **Fix.** A directory keeps both.
- **Cost.** None.
- **Test.** `TestPutAndGetKeepStickyAndInheritedSetgidBits`
