# Directory placement

## Problem

A directory on its parent's shard is made and removed by one log entry. One on another shard needs two in sequence, but
spreads load. The wave's renames into the run directory cross shards unless the whole run is on one, and a mount makes
only one such rename at a time, so the guess was that placement would decide the wave's rate.

## Measurement

`vulcan bench wave`, 8 mounts, 3 metadata nodes (12 shards) and 6 storage nodes on one otherwise idle 32-core AMD EPYC
virtual machine, commit 633bb51, three alternating runs of each value of `meta.directory_placement`:

| Policy | Jobs per hour | Total time in rename | In mkdir and rmdir |
| --- | --- | --- | --- |
| `local` | 403,000, 480,000, 436,000 | 238, 188, 186 s | 81, 69, 74 s |
| `adaptive` | 401,000, 454,000, 487,000 | 404, 372, 292 s | 70, 59, 58 s |
| `spread` | 412,000, 550,000, 414,000 | 421, 251, 431 s | 106, 71, 106 s |

The guess was wrong. `local` halves the time in rename, but the rates differ less than the runs of one policy do: at
that commit, other costs bounded the wave.

## Choice

`adaptive`: spread at depths 1 and 2, and from a parent's 17th subdirectory on. It had the cheapest mkdir and rmdir, and
unlike `local` it grows with the cluster. Spreading by measured load, as first planned, was not built: a run creates its
long-lived directories before its load appears, and files never move, so the signal would come too late.

A busy tree that is deep and has fewer than 17 subdirectories everywhere stays on one shard. Use `spread` for that.
