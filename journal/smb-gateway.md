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

Oplocks are off, although durable handles need them: a client with a write lease may send the marker before its cached data.

`smb2.rw.rw1` and `rw2` could pass if a gateway's readers followed the newest version. A long SMB read would then mix versions.

## Wrong guesses

- That `map archive = no` with `create mask = 0664` only spares data files an execute bit. Samba then denied many opens, and 24
  more smbtorture tests failed, on ext4 too. `acl allow execute always` did not cure that.
- That a client can resend on its old connection after the mount restarts. Every open there gave "access denied".
  Hence the systemd drop-in.
