# Tests that find the next fault

## Problem

Two reviews each found a dozen faults that the tests did not name: wrong results of open files, and losses under wrong
clocks, failed disks and half-failed links. Tests for those cases alone would not find the next ones.

## Random programs against a local directory

A mount differs from a local disk on purpose, so unrestricted random programs fail at once.

| Option | Judgement |
| --- | --- |
| A model that predicts the mount's result | Not built: it repeats the product's rules, and can share its mistakes |
| One generator for each way to use a file in which the two must agree | Chosen. The local kernel is the only oracle |

Steps are built so that any subset is still a valid program, which makes shrinking a matter of deleting steps.

The first version of the `openfile` package passed its scripted tests and failed six of nine profiles within 50 seeds.
It saved truncated bytes again after a store, lost a child's bytes after the parent's `fsync`, and gave zeros to a reader
under a lock. With those fixed, 150 seeds of each profile passed. Later seeds found two more faults: an append at the
kernel's stale size after an adoption, and an `fstat` that was answered from an earlier, closed handle. The 12 seeds of CI
would have found neither, so run `-programs 2000` after a change to open files.

Two differences lasted longest, because the kernel decides before the mount is asked:

- The offset after an `O_APPEND` write comes from the kernel's size, which is stale after the adoption of a shorter version
  (`HandOff`, seed 345). No notification lowers it, so [a child process](open-files.md) of the mount now calls `stat`.
- An open file description lock ends at RELEASE, after `close` has returned. Another mount still saw it (`Locks`, seed 1568,
  under load), until [close notices](lock-scaling.md#locks-that-end-at-close).

Two races appeared only in a later long run, on a loaded machine:

- An `fstat` arrived before the RELEASE of a second `O_RDWR` handle, and was attributed to that one. The writer did not adopt its
  version, and its next save discarded those bytes (`TemporaryFile`, seed 934). A duplicate descriptor makes this deterministic.
- A process locked a file again within 5 ms of closing it, which kept its close notice alive. Each refused lock call then
  took 10 s (`Locks`, seed 1413).

**A wrong guess:** that the local result is deterministic. After a child with a mapping had exited, a local `flock` gave
`EAGAIN` once in about 1,500 programs, apparently because the mapping still held the description. Children of programs that lock now unmap first.

## More faults and properties in the harness

- **Clocks.** A hook in the product would miss any direct call of `time.Now`. A build overlay of package `time` misses none.
  It costs one more compilation of all packages.
- **Links.** Loss and size limits are nftables rules on the router, and bandwidth is a `tbf` queue. The test machine's kernel
  has no `netem`, so there is no added delay.
- **Advice.** The first check trusted `is_drained`, and so accepted the advice to remove three nodes that held last copies.
  It now counts failure domains itself.
- **Retention** stays 0 by default, because kept history would hide races of garbage collection.

Before the product's fixes, `failed-disk`, `hung-disk` and `storage-mtu` failed because `status` never named the storage nodes,
and a mount one hour ahead gave 1,635 wrong mtimes. `full-cluster` found two new faults: `status` was healthy while
every save gave `ENOSPC`, and a rewrite whose first `write` was refused saved an empty version.

The POSIX cases took 446 s on an overloaded machine with the race detector in every process, so only the mounts have it.
