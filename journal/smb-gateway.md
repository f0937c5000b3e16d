# A run directory that is complete at its marker

## Problem

Instruments write through Samba, and create a completion marker while data files may still be open. A mount saves at `close`,
so another mount saw the marker before the data. A killed mount also lost writes that Samba had acknowledged.

## Options

| Option | Result |
| --- | --- |
| Samba's defaults | 394, 457 and 467 MB/s against 628, 649 and 838 on ext4 (load average about 300). The marker precedes the data |
| `sync always` | Samba syncs only writes: a file that was preallocated to 5,000,000 bytes and truncated to 2,500,000 still had the larger size at the marker |
| `sync always`, and `mount.gateway` to save the other changes | Chosen. 243, 351 and 266 MB/s against 636, 637 and 470 on ext4 with the same share settings. That misses the aim of 80% |
| The mount saves every FUSE write itself | Not built. One large SMB write is several FUSE writes, so it would save more often |
| The mount saves all dirty files before each create or rename | Not built. It should approach the default rate, but a killed mount loses acknowledged writes, and a client that then reconnects and writes the marker publishes a damaged run |

`mount.gateway` is not the default, because `ftruncate` to 0 would publish an empty version in the middle of a rewrite.

## Several handles of one file

With a private working copy for each handle, overlapping writes of two handles discarded all acknowledged bytes of one.
`smb2.rw.rw1` and `rw2` failed too, because they read through a second handle what the first has overwritten.

| Option | Result |
| --- | --- |
| Each write applies to the newest version, and each read follows it | Not built. An upload that races another mount's rewrite would end as a lasting mix of both, and a download during such a rewrite would be one too |
| The gateway's handles share one working copy | Chosen. SMB clients get the behavior of a local disk among themselves, where Samba's share modes protect them. Toward other mounts the gateway is one writer |

An open after another mount's save needs a second working copy. At first the earlier writable handles moved with a writable open,
and all handles with a lock, so that they would not undo the new handle's writes. They then read and wrote a mix of two versions,
which F1 and F2 forbid. Now only the opening or locking handle moves, and the last save of either group wins as a whole.

Read-only handles of a gateway use direct I/O, so they lose the page cache, and before Linux 6.6 shared mappings.

## Durable handles

The first cause of refused reconnects was a ctime that changed at `close`. That is cured: with oplocks on, 35 of the 38
`durable-open` and `durable-v2-open` tests pass, against 36 on ext4. Oplocks stay off all the same. Samba 4.17 makes a handle
durable only if it has a handle lease or a batch oplock (`smb2_create.c`). It grants a file's only opener the caching that the
client requests, and no setting removes read or write caching from that grant (`delay_for_oplock` in `open.c`).

| Added to the packaged settings | Tests that pass, of 38 |
| --- | --- |
| `level2 oplocks` | 0 |
| `fake oplocks` | 0 |
| `oplocks` and `kernel oplocks` | 0. Samba refuses durable handles with kernel oplocks |
| `oplocks` and `level2 oplocks` | 33, or 35 with `posix locking = no` |

So a durable handle always lets its client cache, which has two effects.

- **Stale data.** With `smb2.hold-oplock` running, `smbstatus` still showed the batch oplock 6 s after another mount had rewritten
  the file, and the client had received no break. An SMB open of the same file broke it.
- **A marker before its data.** Cached writes have not reached the gateway, so no barrier in the mount can save them. Nor can the
  mount recall them during the marker's create, for example with an SMB open of its own: the smbd that would send the break and
  receive the writes is blocked in that create.

## Tests that cannot pass

| Test | Cause |
| --- | --- |
| `durable-open.*`, `durable-v2-open.*` | They require the oplock or lease. With the packaged settings they fail on ext4 too |
| `timestamps.time_t_10000000000`, `time_t_15032385535` | They set times in the years 2286 and 2446. An inode stores 64-bit nanoseconds, which end in 2262 |
| `durable-open.alloc-size`, with oplocks on | It expects ext4's allocation unit of 4 KiB, and passes only with `allocation roundup size = 4096` |

## Wrong guesses

- That `map archive = no` with `create mask = 0664` only spares data files an execute bit. Samba then denied many opens, and 24
  more smbtorture tests failed, on ext4 too. `acl allow execute always` did not cure that.
- That a client can resend on its old connection after the mount restarts. Every open there gave "access denied".
  Hence the systemd drop-in.
- That a read-only handle with direct I/O does not depend on the kernel's size. `sendfile`, `splice` and `copy_file_range`
  stopped at the old size of a file that had grown.

## Test results of release 0.5.0

`go test ./test/gateway` uses a Go SMB client and a scoped certificate, and runs no systemd. No Windows client has been tested.

With the packaged settings, 135 of 236 smbtorture tests pass on a mount and 137 on ext4. They are the `smb2` suites `compound`, `connect`,
`create`, `delete-on-close-perms`, `dir`, `durable-open`, `durable-v2-open`, `getinfo`, `ioctl`, `lock`, `mkdir`, `read`, `rename`, `rw`,
`setinfo`, `sharemode` and `timestamps`. With oplocks enabled, 35 of the 38 tests of durable handles pass on a mount and 36 on ext4.

Two `timestamps` tests pass only on ext4, because Vulcan clamps times after the year 2262. So does `durable-open.alloc-size`, which expects
allocation in units of 4 KiB.
