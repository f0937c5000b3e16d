# A setuid bit survived another user's write

- **Found by:** an independent model that tested access control.
- **Symptom:** The owner's `chmod g-w` before the writer's save gave mode 4755 with the writer's bytes.
- **Cause:** Only the commit removed the bit, so `chmod` read and stored it again, which cancelled the removal.
- **Fix:** From format 3, the first unprivileged edit has the shard remove the bits. If that has not happened, a `chmod`
  on the same mount no longer cancels their removal by the save.
- **Rejected or failed:** Sending the reduced mode would undo a concurrent `chmod`, so the shard computes it.
- **Cost:** One mutation at the first write to a set-id file.
- **Test:** `TestAccessRules/UnsavedWriteRemovesSetuidEverywhere`.
