# The main job and its target

## Problem

The consortium's requirements give peak rates (60,000 metadata operations/s, 8 GB/s written, 70 GB/s read) but no single figure to
optimize. The usual benchmarks each miss what a pipeline does: mdtest's stat rates mostly measure client caches, no published figure
that we found covers durable creates into one shared directory, and streaming tests never touch the namespace.

## Options

| Measure | Why not alone |
| --- | --- |
| Metadata operations per second | Rewards caching that breaks open-after-save, which is how JuiceFS and SeaweedFS come to serve stale opens. |
| Streaming bandwidth | Bound by disks and links in every design; it does not separate them. |
| Real pipelines end to end | Dominated by alignment CPU, so a slow file system hides. Kept as a correctness test. |
| **Verified jobs per hour in the pipeline wave** | Chosen: the I/O of a workflow manager and its jobs, on different mounts, with every byte and listing checked. |

The guard is the p99 and maximum job time, also while nodes fail. The target is twice the fastest of CephFS and MooseFS with durable
settings, on the same machine, with TLS and fsync on. The workload uses POSIX calls only, so one binary measures every system.

[baseline.md](baseline.md) has the first figures.
