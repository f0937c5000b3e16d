# seek-beside-mapping: `SEEK_END` returns the size of another open

**Found by** an independent model that tested the fixes of reads.

**Symptom.** An `O_RDWR` descriptor has read a version of 3 bytes. Another open on its mount maps a version of 9 bytes. `SEEK_END`
of the first returns 9.

**Probable cause.** `coverMappingLocked` reports the larger size, because the kernel keeps one size for both opens and would drop
dirty pages beyond it.

**State.** Open. No fix was attempted.

**Expected failure.** `TestOpenWriterBugs/SeekToEndBesideALongerMapping`.
