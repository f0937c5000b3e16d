# setfl-append-offset: the offset after an append is that of another version

**Found by** an independent model that tested the fixes of reads.

**Symptom.** An `O_RDWR` descriptor gets `O_APPEND` by `F_SETFL`, while another open on its mount has an older, longer version. A
locked append saves the right bytes, but leaves the offset at 12 instead of 4.

**Probable cause.** The kernel computes the offset from one size for both opens, and does not report `F_SETFL` to FUSE.

**State.** Open. No fix was attempted.

**Expected failure.** `TestOpenWriterBugs/AppendOffsetAfterSettingTheAppendFlag`.
