# What the fixes of 0.6.1 cost the wave

The fixes add work to saves, mappings and lookups, so the wave ran on 5b6af1da (0.6.0) and 2783aa10 alternately, after one warm-up of each.
The machine had 32 AMD EPYC cores and ran nothing else. The cluster was on tmpfs:

```sh
vulcan bench wave --mounts "$(vulcan cluster up --dir /mnt/wave/c --mounts 8 | tail -n 1)" --user nobody
```

| Commit | Thousand jobs per hour | CPU seconds of the machine, with start and set-up |
| --- | --- | --- |
| 5b6af1da | 768; 819; 820; 863; 873 | 317; 305; 306; 299; 301 |
| 2783aa10 | 788; 804; 849; 865; 873 | 315; 312; 306; 302; 301 |

No job failed. Both medians lie within the other commit's range, so no cost was measurable. Both commits became faster as the host withheld less
CPU: 17 and 12 s in the first pair of runs, and 0.3 s in the last.

This says nothing about paths that the wave does not use, such as merges, shared directories, stripes and mirrors. The files in [bugs](bugs) give
their costs, mostly by reasoning or from a loaded machine.
