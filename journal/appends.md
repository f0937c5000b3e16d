# Appends on one mount

## Problem

In 0.5.0 each `O_APPEND` open had its own working copy, and a save emulated a local disk's order by copying missed appends to the end
of the saving copy. Each fix for one sequence of calls broke another ([extents-4](bugs/extents-4-append-beside-two-extensions.md)).
While a reader was open, every append waited for a commit, which slowed a logger over 40-fold. A log with over 1 MiB of unsaved
bytes was never saved, and the calls of 32-bit programs were decoded with 64-bit numbers.

## Decisions

**Appenders share a working copy, but not an inode.** A shared inode would let the kernel serialize their calls. But its lock is not
killable, so one append that waits out an outage would keep the others from exiting. That option was not built.

**The end of a call does not depend on /proc.** The first guess was that only requests of half the maximum size can be followed by
another. But `fuse_get_user_pages` also ends a request at 256 buffers, so a `writev` of 2,000 bytes can take four requests. Private copies
had hidden that. Such a request now keeps other appends waiting until /proc or the kernel's inode lock shows that its call has ended.
The first version deadlocked for 10 s at a time without inspection: a request announced the new size to other inodes, whose holders were
waiting for its call. It now stops waiting for that announcement as soon as another call waits for it.

**A later call saves an earlier one, or the save fails.** Appends and resizes save each other, so no bytes are copied. An append must not
publish half of a rewrite, so a rewrite that has missed a saved append gives `EIO`. That costs six tested sequences which the emulation got right.
Resizes do not save each other, because `ftruncate` also begins a rewrite. They only zero bytes and set the size, so they merge in any
order if the file remembers the size that they produce together.

**A reader's read saves the appends, not their writer.** Three options were considered:

| Option | Result |
| --- | --- |
| Show unsaved appends under an exclusive lease | Not built. The bytes move if the lease expires in a partition, and another mount's append would wait for a recall |
| Save when a reader asks for the size | Not built. `sendfile` and `splice` never ask |
| Give readers only the size, and save at the first READ | Chosen. Another mount's append can only raise that size, and nobody has seen the bytes that it displaces |

**A gateway's readers follow the same rule.** They share the appenders' working copy, and could read an append between its write and its save.

**A save that would undo its mount's resize fails,** unless its own truncation is later. Applying the resize instead would publish a rewrite
with holes or padding, which is no whole version. At first that included a truncation to 0, so `copytruncate` cost `job > log` all its later
output. Before that, the job's next save had restored the rotated bytes. Now its unsaved extension merges onto the empty file. Removing the
unsaved bytes too, as a local disk does, would lose them: logrotate's copy lacked them in every run.

**A log may have bursts.** Text that is appended is saved every 30 s, whatever its size. Without `O_APPEND`, the limit of 1 MiB now applies to
the growth in one interval, so a bulk output keeps blocks that do not depend on timing.

**The calling instruction gives the ABI.** /proc does not name it. If the program counter is below 4 GiB, the mount reads the instruction
before it, which costs one `process_vm_readv`. An `int $0x80` from a higher address is still decoded as a 64-bit call.
Only i386 was run; x32 and 32-bit ARM were not.

## Measurements

One machine ran the cluster, at a load average of 200 on 32 cores, so the times are noisy.

| Test | Result |
| --- | --- |
| 2,000 appended lines, without and with `tail -f`, three runs | 715 and 627 ms, 628 and 814 ms, 561 and 626 ms |
| `logrotate` with `create`, 8 rotations of 1,500 lines | No line lost |
| `logrotate` with `copytruncate`, which loses what arrives between its last read and its truncation | 11 lines lost, and 24 on a local disk |

The differential test found two faults in the first version. A truncation did not lower the kernel's size for the other appenders, and a
hand-off took a finished append for a running one. It also found [outdated offsets](bugs/append-offset-after-resize.md).
