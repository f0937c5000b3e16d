# The model test

**Problem.** Each layer has its own tests against fakes. Wrong answers that arise between layers (a lease, a
transaction and a GC hold together) need a judge that knows none of them.

**Choice.** `test/model` drives real processes through the Go API and compares every result with an in-memory
tree. Operations are sequential, so each has one right answer and a seed fixes the sequence. Three clients
take turns at random, so anything that one caches is changed by another. Up to 8 handles stay open across
renames, removals and other saves, with a GC cycle every 500 ms and no retention. Concurrent histories are
left to the linearizability checkers. Timing is not replayed: a seed repeats the operations, not the GC.

**What it found.** The default size (4 seeds of 1,500 operations) passed on its first run, which proved
little. Both bugs needed 8 seeds of 10,000 operations, and each failed 2 of the 8:

| Symptom | Cause | Fix |
| --- | --- | --- |
| A save on an unlinked file failed with ESTALE | After a save, the writer replaced its hold with a pin at the current epoch. A pin does not protect an inode that retired at an earlier epoch | Record a hold for an unlinked inode before releasing the old one |
| A listing showed a directory's old link count after an acknowledged cross-shard rename, while `stat` was right | Listings read inodes without regard to intents. Seen only on an overloaded machine | Listings omit those inodes, and the client reads them singly |
