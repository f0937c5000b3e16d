# A forked child published half a file after the opening thread had exited

- **Found by** an independent model that tested the mount.
- **Symptom:** a pool thread opened the output and exited, the main thread wrote half and ran `/bin/true`, and other mounts read the half.
- **Cause:** the opener, and the writer of an `O_TRUNC`, were thread ids. Once the thread was gone, no closer was certainly another process.
- **Fix:** both are process ids, which are looked up while the thread is in its call. An opener process that has exited no longer makes every closer a writer either.
- **Failed attempt:** a design review converted only the opener, and the `O_TRUNC` still matched.
- **Cost:** one `tgkill` call per open.
- **Test:** `TestSharedDescriptor/HelperPublishesNothingAfterOpeningThreadExits`.
