# What the fixes of 0.5.0 cost

Release 0.4.0 (5405882) and the fixed code ran alternately, three times each, with the whole cluster on one virtual machine of 32
AMD EPYC cores. The table has every run, in order. Runs of one commit differ by a factor of 3 or more, partly because the
virtual cores waited for the host. Only SMB ingest of one file shows a clear loss: a gateway now commits every write. The wave's
median is 4% lower, with overlapping ranges. SMB ingest uses the packaged Samba settings.

| Workload | 0.4.0 | Fixed (ecbf5ab) |
| --- | --- | --- |
| Wave, thousands of jobs per hour (at 957e86d6) | 550, 627, 665 | 582, 604, 636 |
| Write of 1 GiB, MB/s | 787, 940, 934 | 906, 899, 933 |
| Read of 1 GiB, MB/s | 450, 1,163, 1,218 | 1,040, 1,041, 1,114 |
| SMB ingest of 1 file, MB/s | 118, 125, 117 | 85, 80, 74 |
| The same with Samba's default settings | 193, 217, 206 | 78, 75, 87 |
| SMB ingest of 4 files, MB/s | 184, 171, 256 | 220, 228, 241 |
| SMB ingest of 16 files, MB/s | 218, 182, 701 | 484, 365, 476 |

```sh
mounts=$(vulcan cluster up --dir /var/tmp/vulcan --mounts 4 | tail -n 1)
vulcan bench wave --scale 0.5 --mounts "$mounts"
vulcan bench ops --parts large-io --mounts "$mounts"
go test ./test/gateway -run '^$' -bench Ingest -benchtime 1x
```

Each file in [bugs](bugs) has the other costs of its fix.
