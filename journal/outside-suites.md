# Outside test suites

Suites of other projects find what our own tests assume. They are run by hand, because none is packaged in a form that CI can install.
[testing.md](../docs/internals/testing.md#outside-suites) has the results for the present release.

## Release 0.4.0 and earlier

xfstests and LTP have not been repeated since, because they change settings of the whole machine. `atime` and `truncate` beside a writer
have changed since then, so some of their failures may be gone.

These ran once, with 3 metadata nodes, 6 storage nodes and 2 mounts on one 32-core machine under
Linux 7.3. The first three rows are from release 0.4.0, and the others predate it.

| Test | Command | Result |
| --- | --- | --- |
| pjdfstest | `prove -r tests`, as root | All 8,798 pass |
| xfstests, on 3 storage nodes | The generic quick group | 165 pass, 14 fail and 477 did not run. Five failures need limits or settings that the test machine did not allow. The others test `atime`, `F_SETLEASE`, space reserved by `fallocate`, over 256 extended attributes, `/proc/locks`, block-sized holes, `truncate` by path beside a writer, and a bind mount after a remount. |
| LTP, on 3 storage nodes | The tests of file system calls, without the 16- and 64-bit variants | 282 pass and 15 fail. Five failed in their setup and one timed out. The others test `F_SETLEASE`, `EDEADLK`, the order of `F_GETLK`, block-sized holes, `chattr`, attributes of sockets, and a second open or `truncate` beside a writer. |
| fsx | `fsx -N 1000000 -S 1 FILE` | No error in 1,000,000 operations |
| fsstress | `fsstress -p 4 -n 5000` in one directory from both mounts at once | Completes, and `vulcan fsck` finds no problem |
| samtools 1.16.1 | `make test`, built in the mount | No unexpected failure |
| conda | `micromamba create python=3.12 pip`, with the package cache in the mount too | Python runs from the other mount |
| STAR 2.7.10b | `--readFilesCommand zcat` (a FIFO) and a sorted BAM, twice in one directory | The other mount reads the same 9,762 alignments as a local run gives |
