# Upper bounds of the remaining designs

**Problem.** At 0.2.0 a wave job spent 162 of its 430 ms in 74 linearizable reads, each of which is a call to the leader and a round
trip from there to a follower. Several designs could shorten that, and all are intricate. So each was first measured with a throw-away
build that had the design's costs but not its safety. None of those builds is in the history.

An otherwise idle 32-core machine with Linux 6.18, 8 mounts, the variants in turn, three rounds. CPU is that of the whole machine for
one wave at scale 1, with its set-up. The rate is from a wave of 1,000 jobs at 4 per mount, where latency counts most; the rate at
scale 1 depends more on [the disk](shared-disk.md#the-stalls) than on the variant. The host was short of CPU in the first round.

| Variant | CPU, s | Jobs/s | `stat`/s, thousands | Renames across directories/s |
| --- | --- | --- | --- | --- |
| 0.2.0 | 300, 280, 277 | 113, 119, 117 | 31, 36, 35 | 1,626, 1,830, 1,883 |
| No round trip to a follower: the bound of leader leases | 278, 271, 262 | 121, 127, 134 | 43, 42, 46 | 2,120, 2,156, 2,223 |
| The same, and no wait for applies | 279, 276, 273 | 123, 131, 131 | 41, 45, 43 | 2,138, 2,192, 2,346 |
| The client asks a follower for its term, in parallel with the read | 290, 296, 280 | 114, 119, 122 | 39, 38, 38 | 1,999, 1,939, 2,093 |
| Profile-guided optimization, from a wave's profile | 278, 273, 274 | 112, 122, 116 | 33, 35, 34 | 1,768, 2,069, 1,844 |
| `mount.entry_cache` | 242, 243, 248 | 134, 139, 130 | 37, 39, 37 | 1,827, 1,910, 1,858 |
| Linux's default timer slack | 291, 301, 297 | 115, 116, 112 | 33, 34, 33 | 1,952, 1,981, 1,803 |

**Wrong guess.** Halving the hops of a read was expected to save a sixth of a job. It saved 2%: a hop's time is CPU and the wait for a
core, and the parallel call needs as many messages. It pays on a network, and was [built later](metadata-round-trips.md).

**Choice.** None is built. Leader leases gain 9%, but make every read depend on clocks, which N2 excludes. The profile saves 2% of
the CPU for a binary file that goes stale in the repository. The entry cache stays off, for [the same reason as before](fuse-requests.md#no-timeout-is-safe).

The profile of the mounts and storage nodes is flat. The largest items outside system calls and encryption are go-fuse's starting and ending of
reader goroutines (3.4% of all CPU, with their stack growth) and cache misses in the mount's node table (1%).
