# The metadata service at size

**Question.** The design needs disk in proportion to files, but memory and restart time that do not grow
with them, and a GC cycle under an hour at 400 million files.

**Method.** `go test ./test/metadatasize -v -timeout 0 -file-counts 400000,1400000,4000000,14000000` at commit
2457346, once. Three metadata nodes and 12 shards, so every node stores every file. Each file is created and
committed through Raft, with a 35-byte name and two block hashes (7.5 MB), 100 files per directory. No block
data is uploaded. The 32-core machine was shared, with a load average mostly between 70 and 350; the run had
`nice 10` and `GOMAXPROCS=2` per process. Times are therefore pessimistic in CPU, and optimistic in I/O: the
network was loopback and all tables fitted in the page cache.

| Files | 400,000 | 1.4 million | 4 million | 14 million |
| --- | --- | --- | --- | --- |
| Tables per node, MiB (beside a 64 MiB Raft log) | 53 | 186 | 542 | 1,870 |
| Bytes per file and replica | 140 | 139 | 142 | 140 |
| Peak resident memory through load and GC, MiB | 486 | 572 | 719 | 963 |
| Resident memory after a restart, MiB | 283 | 282 | 296 | 277 |
| Restart of all nodes after SIGKILL, until lookups answer, s | 1.4 | 1.4 | 1.7 | 1.4 |
| Catch-up of an emptied node, until it votes everywhere and leads, s | 2.9 | 3.8 | 4.3 | 11.1 |
| GC cycle up to complete marks, s | 1.7 | 2.6 | 3.8 | 11.8 |
| Load rate, files/s (two mutations each) | 7,451 | 6,590 | 7,023 | 7,542 |
| Uniformly random path lookups/s, after the restart | 31,946 | 17,297 | 22,349 | 17,545 |

The mark count equalled twice the file count at each size, and every sampled file had the right block list
after the restart and after the disk replacement.

Bytes per file, restart time and the load rate are flat. Of the 140 bytes, 64 are the two hashes. Peak memory
is not flat: it doubled over a 35-fold increase in files. The run does not show where it levels off, and the
growth was not profiled.

**40 million files.** That first run stopped at 14 million for lack of time. A second, at commit 2d02784 with
`-file-counts 4000000,40000000`, started on an idle machine and ended under a load average of about 70.

| Files | 4 million | 40 million |
| --- | --- | --- |
| Tables per node, MiB | 538 | 5,335 |
| Peak resident memory through load and GC, MiB | 802 | 1,374 |
| Resident memory after a restart, MiB | 308 | 447 |
| Restart, s | 1.9 | 2.6 |
| Catch-up of an emptied node, s | 4.4 | 22.1 |
| GC cycle up to complete marks, s | 3.2 | 22.2 |
| Load rate, files/s | 43,676 | 25,950 |
| Uniformly random path lookups/s, after the restart and after the catch-up | 59,674, 56,110 | 10,856, 14,610 |

The fall of the lookup rate has two possible causes that the run does not separate: the other load, and tables that no
longer fit Pebble's block cache.

The extrapolation in [docs/reference/scale.md](../docs/reference/scale.md) is linear from the slope between these two sizes, for three nodes
that each hold everything. More metadata nodes divide each figure. The storage nodes held no blocks, so the GC figure
excludes their download of marks and their sweep.
