# What the fixes of 0.5.0 cost

Release 0.4.0 (5405882) and the fixed code ran alternately, three times each, with the whole cluster on one virtual machine of 32
AMD EPYC cores. The table has every run, in order. Runs of one commit differ by a factor of 3 or more, partly because the
virtual cores waited for the host. Only SMB ingest shows a clear loss: a gateway now commits every write.

| Workload | Commit | 0.4.0 | Fixed |
| --- | --- | --- | --- |
| Wave, thousands of jobs per hour | d59d64c | 548, 636, 517 | 591, 597, 591 |
| Write of 1 GiB, MB/s | 00fb22e | 500, 829, 351 | 823, 450, 398 |
| Read of 1 GiB, MB/s | 00fb22e | 348, 1,155, 393 | 1,145, 537, 699 |
| SMB ingest of 1 file, MB/s | d59d64c | 180, 152, 173 | 78, 73, 66 |
| SMB ingest of 4 files, MB/s | d59d64c | 458, 183, 463 | 232, 230, 218 |
| SMB ingest of 16 files, MB/s | d59d64c | 740, 633, 181 | 480, 458, 469 |

```sh
mounts=$(vulcan cluster up --dir /var/tmp/vulcan --mounts 4 | tail -n 1)
vulcan bench wave --scale 0.5 --mounts "$mounts"
vulcan bench ops --parts large-io --mounts "$mounts"
go test ./test/gateway -run '^$' -bench Ingest -benchtime 1x
```

Each file in [bugs](bugs) has the other costs of its fix.
