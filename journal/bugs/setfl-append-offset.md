# setfl-append-offset: the offset after an append is that of another version

**Found by** an independent model that tested the fixes of reads.

**Symptom.** An `O_RDWR` descriptor gets `O_APPEND` by `F_SETFL`, while another open on its mount has an older, longer version. A
locked append saves the right bytes, but leaves the offset at 12 instead of 4.

**Probable cause.** The kernel computes the offset from one size for both opens, and does not report `F_SETFL` to FUSE.

**Why it stays open.** The kernel takes the offset from its size before it sends the WRITE, whose reply has only a count. So the
size would have to be that of the shorter version beforehand, which makes copies from the longer one stop early (reads-10).

**Expected failure.** `TestOpenWriterBugs/AppendOffsetAfterSettingTheAppendFlag`.

## Release 0.6.0

Fixed by [one byte sequence per inode](../one-inode-one-byte-sequence.md).
The test is `TestReadWriteOpensOfTwoVersions/AppendOffsetAfterSettingTheAppendFlag`.
