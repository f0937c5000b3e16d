# history-3: an `rmdir` that lost a race made another directory look removed

**Found by:** an independent model that tested recorded histories of calls under faults.

**Symptom:** Another mount exchanged a full directory for an empty one between LOOKUP and RMDIR. The full one's descriptors then
listed nothing.

**Cause:** The shard removes by name, and the kernel marks the inode of its own LOOKUP as dead.

**Fix:** RMDIR, and RENAME onto a directory, name the inode that the kernel expects, and get `ESTALE` if it has moved. The kernel
repeats a call only once, so the repetition names none, and its LOOKUP returns a new node that no older descriptor has. A process
that opens that new node during the repetition, while the directory is moved a second time, can still be affected.

**Cost:** Two fields of format 3.

**Test:** `TestKernelIdentity/RemovalThatLosesARaceSparesTheMovedDirectory`.
