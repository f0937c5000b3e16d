# Erasure coding

The code is Reed-Solomon 8+3. `go doc ./internal/storage/coding` states the invariants.

## Measurements

One run of `scripts/measure-erasure-coding --gigabytes 4 --wave-scale 0.1`, with 12 storage nodes on tmpfs and 633 files
of 6.3 MB. The machine ran other work, so the rates need confirmation on a quiet one.

Coded data took 1.421 raw bytes per byte; the target is at most 1.45.

| Reads, MB/s | 1 stream | 16 streams | 16 of 1 MiB | 16 of 64 KiB |
|---|---|---|---|---|
| Replicas | 1,048 | 3,334 | 791 | 351 |
| Replicas, two nodes down | 878 | 3,317 | 881 | 317 |
| Coded | 793 | 2,163 | 696 | 245 |
| Coded, two nodes down | 489 | 2,665 | 849 | 213 |

With all nodes up, coded reads reached 65% to 88% of the rate of replicas; the target is 80%. No profile was taken.

The wave took 2.82 and 2.25 s before the conversion, 2.83 s during it, 2.97 and 2.78 s after it, and 2.53 s during a
rebuild. These differences are within the noise.
