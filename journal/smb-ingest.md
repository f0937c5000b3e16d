# The ingest rate of an SMB gateway

## Problem

A gateway saves each write before it acknowledges it ([smb-gateway.md](smb-gateway.md)). Four connections reached 48% of Samba
on ext4, against an aim of 80%. With eight 1 MiB writes in flight, 256 writes took 150 to 170 commits.

Samba queues a `pwrite` for each write, and an `fsync` when that has returned. The kernel holds the inode lock during both
(`fuse_fsync`, `fuse_dio_wr_exclusive_lock`), so its queue alternates between them. An `fsync` whose own write was already saved
found one later write, and saved that.

## Options

Rates are MB/s of `BenchmarkIngest`, three runs on an otherwise idle 32-core virtual machine. The whole cluster shared its disk,
which at times slowed to about 120 MB/s. Each table comes from one series, in which the options alternated.

| Option | 1 file | 4 files | Commits |
| --- | --- | --- | --- |
| Unchanged | 161, 175, 166 | 413, 403 | 154 to 173 |
| `posix locking = no`, which spares an `F_GETLK` per write | 150, 89, 156 | 388, 302, 417 | 132 to 170 |
| Each write starts its upload at once | 135, 78, 189 | 312, 328, 342 | 148 to 186 |
| No `fsync`: each FUSE write uploads without a lock, and joins a group commit | 106, 111, 141 | 150, 277, 337 | 247 to 256 |
| The same on a preallocated file | 206, 157, 215 | 207, 518, 623 | 137 to 248 |

`FOPEN_PARALLEL_DIRECT_WRITES` does not apply to a write that extends the file. That design is thus the fastest for clients that
preallocate and the slowest for the others, and Samba cannot choose `sync always` by file. It was only a prototype.

| Option | 1 file | 4 files | 16 files | Commits |
| --- | --- | --- | --- | --- |
| Unchanged | 128, 154, 156 | 281, 288, 432 | 443, 413, 128 | 132 to 171 |
| Group commit. Chosen | 181, 188, 199 | 503, 246, 485 | 130, 734, 515 | 80 to 100 |
| Group commit, and each write starts its upload | 141, 207, 194 | 388, 169, 544 | 96, 557, 111 | 79 to 129 |
| Saves only at close, the upper bound for an ordering barrier | 172, 174, 196 | 613, 113, 716 | 139, 830, 132 | 1 per file |
| ext4 with the packaged settings | 185, 203, 220 | 716, 394, 891 | 381, 1,569, 357 | |

**Group commit.** After a save, the mount reads from `/proc` which other threads of the caller wait in an `fsync` of the same
descriptor. Those calls began before a moment at which nothing was unsaved, so they return without a save. FUSE does not say
when a call began, and counting writes against syncs would assume an order that the kernel does not promise. Without access
to `/proc`, every `fsync` saves. Only a gateway does this, so other mounts pay nothing.

Five alternating runs of the two commits, without slow periods: 1 file rose from 142 (138 to 145) to 179 (174 to 188), and
4 files from 437 (411 to 452) to 505 (494 to 522). That is 81% and 55% of ext4, so **the aim is missed for four connections**.
The client's signing limits each connection on ext4. One unsigned connection reached 224 and 226, against 296 and 804 on ext4.

**Early uploads** gained nothing certain, and limit each block to the size of one write.

**An ordering barrier** would acknowledge writes from memory, and save them before any later create, rename or close. Its bound
is about 80% of ext4 for four files. It was not built, because a killed mount loses acknowledged writes. The client learns that only
when it next uses that handle, and can create the marker on a new connection first. A log on the gateway's disk, replayed at
the next start, would close that gap, but would make one machine's disk a part of every run's durability.

## Wrong guess

That pipelined writes already shared saves, and that uploads were the serial part. The count of commits showed otherwise.

## The rate of release 0.5.0

`go test ./test/gateway -run '^$' -bench Ingest -benchtime 1x` sends and verifies 256 MiB. Each file has its own signed connection,
with eight 1 MiB writes in flight. The client, Samba and the whole cluster shared one disk and 32 cores.
Medians and ranges of three runs, in MB/s:

| Files | Samba on ext4 | Gateway | Ratio | Mount without Samba |
| --- | --- | --- | --- | --- |
| 1 | 220 (204-228) | 73 (66-78) | 33% | 121 (114-125) |
| 4 | 862 (842-913) | 230 (218-232) | 27% | 353 (327-359) |

Small writes are much slower, because each waits for a save. Serial 64 KiB writes reached 5 to 8 MB/s on a loaded machine, and 32 MiB of them
occupied 266 MiB on the storage nodes directly afterward, where three copies need 96 MiB. The mount joins small blocks into larger ones,
and the replaced blocks remain until their versions leave the history and garbage collection runs.
