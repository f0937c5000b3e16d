# flock-beside-sendfile: a locked update undoes another mount's save

**Found by** an independent model that tested the fixes of reads.

**Symptom.** One `O_RDWR` open is the source of `sendfile` and then writes. Another mount saves. A second, clean `O_RDWR` open
takes `flock`, but stays on the old version, so its save undoes the other mount's.

**Probable cause.** `sendfile` makes the opens share one working copy, as a mapping does. A copy with unsaved changes does not
move at a lock.

**State.** Open. No fix was attempted.

**Expected failure.** `TestOpenWriterBugs/FlockMovesADescriptorBesideASendfileSource`.
