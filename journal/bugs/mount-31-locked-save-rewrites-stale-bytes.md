# mount-31: the save of one locked record undid another mount's save

**Found by** an independent model that tested the mount.

**Symptom.** Three processes on two mounts updated two records under `fcntl` locks. Within about 200 increments a counter went backward.

**Cause.** If the locks of a shared working copy covered the whole file, `Writer.Save` also trimmed and compacted it. A range
counts as locked from its grant, which precedes the move to the newest version. So the commit had stale bytes, and the shard merged them.

**Fix.** A save that may be merged never rewrites unchanged bytes. Counting a range only after the move, as the tester proposed,
would leave the same race at an unlock.

**Cost.** A file that is only ever saved under exclusive `fcntl` locks on its changes is not compacted.

**Test.** `TestLockedMerges/LockedSaveRewritesNoUnchangedBytes`.
