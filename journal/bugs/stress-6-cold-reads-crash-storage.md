# stress-6: cold reads crashed a storage node

**Found by:** an independent model that tested the system under overload.

**Symptom:** 7,000 concurrent cold reads of a slow disk ended the node with `fatal error: newosproc`.

**Cause:** Every get entered `pread` at once, which takes a thread and a buffer.

**Fix:** Each disk has three semaphores, taken before the buffer: 64 gets, 16 verifications and 16 index lookups. A cancelled get
leaves the queue. With one semaphore, the lookup of a put would have waited behind the whole backlog of gets.

**Cost:** A get of a cached block can wait behind cold gets of the same disk.

**Test:** `TestReadsOfASlowDiskWaitWithoutAThread`.
