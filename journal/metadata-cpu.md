# CPU of the metadata nodes in the wave

## Problem

At 0.2.0 the three metadata nodes used 21% of the wave's CPU. A job makes 80 reads and 30 mutations, and cost them:

| Per job | Count | Minimum without batching |
| --- | --- | --- |
| Log entries, each applied three times | 35 | 30 |
| Synced log appends | 11 | |
| Envelopes between the nodes | 114: 44 with only entries, 46 with only read rounds, 13 with only acknowledgements or heartbeats, 11 mixed | 280 |
| Socket writes; reads; context switches | 230; 305; 260 | |
| Allocations | 15,400, with 1.1 MB. No site has more than 6% | |

The profile is flat: the runtime's scheduler 14%, socket writes 13%, allocation and collection 13%, Raft rounds 10%, Pebble's
memtables 10%, socket reads 6%. A commit index already waits for the next append or tick.

A read round takes 0.84 ms: 0.10 before it starts, 0.28 for each of its two hops, 0.14 in the two executors, and 0.03 waiting for
an apply. So neither reads that skip the apply nor fewer goroutines can gain much.

## Method

All figures are from the shared 32-core machine, at a raised priority. Where possible, variants were switched every 0.3 s within one
wave, about 17 times each. Three identical variants differed by up to 9% in rate, and by 2 to 7% in CPU per mutation. **No change below
raised the wave's rate beyond that noise.**

## Kept

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Unlink and rmdir across shards are [staged](staged-renames.md) | One unlink, p50 over that of a create in the same run | 1.67, 1.65, 1.67 | 1.34, 1.35, 1.35 |
| | The same for rmdir | 1.79, 1.83, 1.85 | 1.58, 1.54, 1.64 |
| | `ops` `unlink`, thousand calls/s | 10.3, 10.2, 7.8 | 11.1, 10.6, 11.2 |
| | `ops` `rmdir` | 12.8, 9.0, 10.8 | 13.7, 14.7, 12.7 |

The `ops` runs with staging also had the filter and the coalesced batches below. A staged removal costs one more log entry, after the call.
Its `Decide` entry stores the inode's attributes in the field of a rename's source directory, because replicas of 0.2.0 must apply it alike.

## Reverted

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| An envelope with only entries waits while both nodes are writing their logs (99b0919) | Socket writes per mutation, three waves | 7.95, 7.84, 7.97 | 7.05, 7.14, 6.60 |
| | The nodes' CPU per mutation, µs | 975, 1,060, 961 | 926, 1,101, 923 |
| | Mean mutation, ms | 5.15, 6.60, 5.08 | 5.10, 5.96, 5.54 |
| Lookups use the name filter (ec88aad) | Share of database reads and the filter in the nodes' profile | 4.0% | 2.6% |

The delay saved socket writes but no CPU. The filter saved 0.3% of the wave's CPU, and let a read see a removal before the database did,
which complicates the argument for N2. A review found no fault in either.

Delaying envelopes for the sender's log alone saved 2 to 9% more writes, but a leader could no longer commit promptly without its own disk.

## Tried and dropped

| Variant | Result |
| --- | --- |
| Nice -10 for the metadata nodes | Lookups took 1.09 and 0.91 ms instead of 1.61 and 1.65. But batches shrank, the nodes used 20 to 26% more CPU, and the wave made 169 and 182 jobs/s against 195 and 187. Within one wave it gained 6% |
| A scheduler slice of 300 µs | No change in latency |
| The timer slack for the monitor thread only | 7% more CPU in the wave. Renames across shards were 8% faster, and 64 concurrent creates 3% slower |
| `GOMAXPROCS` 4 and 2 instead of 10 | 15% and 24% less CPU per mutation, but the wave was 7% and 18% slower |
| Read queries also wait, for the peer's previous confirmation | 7 to 11% fewer writes, the same CPU, and lookups 3 to 15% slower |
| Only one follower's entries are delayed | Half of the saving in writes |
| An apply batch is sorted, and only the last write of each key is committed | The commit took 6.7% of the profile instead of 5.4%, and creates in one directory were 0 to 5% slower. The repeated keys were probably the cheap ones, already in the processor's cache |

The wrong guess was that a read's latency limits the wave. It is mostly the wait for a core, and priority only moves that wait to other processes.

Not built: a staged rename without its prediction. That call is 0.6 ms of the mutation's 6.5 ms in a wave. The client's hint has neither
the source shard's generation nor the directory's mode and project. With one caller on each of 8 mounts a rename takes 4.5 ms, of which
the mutation has 1.7 ms on the server, and a mutation within one shard 1.0 ms. So a faster transaction cannot raise `rename_across_directories` by more than a fifth.

## Release 0.6.0: processors, batches and huge pages

`vulcan bench wave --scale 0.1 --jobs 2000 --user nobody` with 8 mounts, on an otherwise idle virtual machine of 32 AMD EPYC cores, which the wave saturates. CPU time is that of the
three metadata nodes per job, with their start and the set-up. The first wave on each fresh machine paid for untouched memory, and is omitted.

The profile: system calls 30%, applying 21% (memtable searches 7%), the scheduler 16%, allocation and collection 14%, Raft rounds 10%, page faults 7%. `GetTerm` and `PollRecalls`
were 0.3% together. In a client, the system calls are over two thirds of a small RPC.

| Variant, by itself | CPU, ms | Context switches | Log appends | Mutation, ms | Kept |
| --- | --- | --- | --- | --- | --- |
| None | 34.0, 33.6 | 217 | 60 | 2.3 to 2.4 | |
| `GOMAXPROCS` 3 instead of 10 | 28.8, 26.5 | 124 | 59 | 2.6 to 2.9 | Yes, adapted to the load |
| Huge pages for the heap | 30.9 | 220 | 62 | 2.0 | Yes |
| The same, with memtables of 16 MiB | 32.4 | 224 | 62 | 2.1 | No |
| Proposals of all groups wait for the previous batch | 31.4, 31.3 | 213 | 42 | 2.6 to 2.7 | Yes, during a CPU shortage |
| They wait for a timer of 1 ms | 31.1 | 214 | 38 | 2.7 | No: it would delay a lone caller |
| Entries always go to a majority first | 33.1, 31.9 | 212 | 54 | 2.5 to 2.8 | With fewer processors, the existing threshold is reached |

The three together, and two additions, on a second machine:

| | CPU, ms | Thousand jobs/h, mid-run | Mutation, ms |
| --- | --- | --- | --- |
| tmpfs, without | 34.1, 33.7 | 696, 701 | 2.3, 2.2 |
| With | 27.4, 25.7, 25.7 | 658, 709, 717 | 2.7, 2.4, 2.5 |
| Followers also apply every eighth tick, and commit only the last write of each key | 25.4, 25.1 | 678, 749 | 2.4, 2.2 |
| At least 2 processors, at 80% instead of 65% | 23.7 | 704 | 2.9 |
| Disk, without; with | 36.3; 28.1 | 409; 445 | 13.5; 9.6 |

Neither addition was kept: one gains 2%, and the other leaves one processor during a sync. The wave's rate did not change beyond its noise. In one run each, of which the one without was the
machine's first, `bench metadata` had a lone create at 0.86 ms without and 0.76 ms with, and its part `mixed` at 117,000 and 137,000 calls a second.

The aim was a third of the CPU time. No function is above 7%, and two thirds of the appends remain, because only a longer delay makes larger batches. On one disk the mean append takes under 2 ms,
but most commits arrive during the long ones, behind block writes. Several appends in flight would break the rule that only the last record can be torn, and were not built.

## Release 0.6.0: the remaining gap

The aims were half the wave's CPU time and twice MooseFS's rate in every workload. Both are missed ([the table](../docs/reference/performance.md#every-workload-on-one-machine)).
On an idle 32-core machine with tmpfs, a job of `wave --scale 0.25` costs the metadata nodes 17.3 to 17.9 ms, of 99 to 102 in all nodes and mounts. So even free metadata would save under a fifth.
A job recalls leases 2.3 times when the machine is not overloaded, each at a handover between the manager and the job.

### One mutation

Timestamps in three processes, as medians of 2,000 creates and unlinks by one caller on tmpfs, on a machine with other work:

| Step | µs |
| --- | --: |
| The client encodes and sends, and the leader's read returns | 62 |
| Decoding, admission, leases and the proposal | 52 |
| The Raft round and its envelope, until the follower's read returns | 84 |
| The follower's round, append and acknowledgement, until the leader's read returns | 101 |
| The commit and the apply | 70 |
| The reply, until the caller runs | 81 |
| **Total** | **450** |

Each of the four `sendmsg` calls takes about 25 µs, and its receiver needs up to 25 more to run. No step dominates, and the four hops alone exceed the time of an unlink in MooseFS, which has two.

### Tried

| Change | Result | Kept |
| --- | --- | --- |
| Saves, block calls and term queries reuse goroutines | Stack growth was 3.6% of a mount's profile, and these caused nearly all of it. The gain was not measured by itself | Yes |
| A mutation of an open file [carries its request for a reader lease](reader-leases.md#a-mounts-own-mutations) | `rsync`: 1.28 reads per file became 0.13 | Yes |
| Profile-guided optimization | 240 and 240 jobs a second with it, and 239 and 248 without, at the same CPU time. It takes over 4 minutes of CPU time to compile | No |
| One processor for every node, with one caller on a busy machine | 3 to 12% less latency and 24% less CPU time on the metadata nodes. But one sync or compaction would then delay every call | No |
| A timer slack of 1 µs, `publish` on two mounts of a busy machine | Slower in four of five pairs | No |
| Directories at depth 2 stay on their parent's shard, in the same runs | 5 to 34% faster in five pairs, because its renames then take one entry. Deeper directories have that already, and a site's projects would share a shard | No |
| No batching, entries to all followers, and more processors while a fifth of the machine is idle (4ee5140c) | See below | No |

The last was the main guess, because `publish` leaves half of the cores idle while the nodes count as short of CPU. Three alternating pairs on the idle machine, with tmpfs:

| | Without | With |
| --- | --- | --- |
| `publish` on 8 mounts, per second | 1,114; 1,170; 1,177 | 1,195; 1,244; 1,199 |
| Wave on 4 mounts, jobs a second | 160; 188; 192 | 183; 177; 182 |
| Its mutation on the leader, ms | 1.95; 1.67; 1.58 | 1.20; 1.28; 1.20 |
| The same in the mount | 3.87; 3.68; 3.66 | 3.47; 3.36; 3.24 |
| The nodes' CPU per job, ms | 24.8; 21.5; 22.1 | 26.2; 26.5; 25.3 |

So over half of a mutation's time in the wave is outside the leader's handler, probably in the wait for a processor or core at both ends. That is the next thing to measure.
The manual's table is from the build with this change, because there was no time for another run. With 8 mounts the wave saturates the machine, where the two builds are the same.

### The bound of `publish` on one machine

A mount makes 1.5 creates and one rename per publication, under the locks of two directories that the rename holds together. They took 5.1 of the 6.2 ms
between two publications of a mount. At the 0.45 ms of a lone mutation, and 0.7 across shards, 8 mounts would reach 3,300 a second with the same other costs.
