# An append is lost beside two opens that extend the file

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** One open extends the file, another writes past the saved end, and a third appends and closes. The append is lost.
- **Cause.** A working copy cannot take over appends once another change of size is saved. The second fix of clients-5 added such saves.
- **Fix.** A save that would remove its mount's append gives `EIO` ([appends](../appends.md)).
- **First attempt.** An extension stays unsaved beside unsaved writes, as before that fix. A save also takes over the appends that follow
  another open's saved hole. The loss remained if that open has written bytes there, or if the file is new.
- **Failed attempt.** Saving the extension beside unsaved writes again lost data in sequences of three writers.
- **Rejected.** Undoing all of that fix. Of 2,438 random sequences with up to three unlocked writers, 1,522 now end as on a local disk,
  1,465 without it, and 1,401 before the fixes of appends-6 and clients-5. But 12 that ended with the right bytes before those fixes
  no longer do: 2 lack data, 2 have removed data, and 8 differ in their NUL bytes.
- **Test.** In `TestSizeChangesBesideOtherOpens`: `AppendBesideExtensionAndWrite` and `AppendBesideTwoWritesPastTheEnd`.
