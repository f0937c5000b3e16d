# Leases on names, directory contents and file states

## Problem

Release 0.3.0 leased only subdirectories. A job of the wave made 83 metadata reads in sequence, some under the kernel's rename lock, and a
warm Python import made 6,000. Each client renewed with each shard that it used 2.7 times a second, whether or not it made other calls.

## Options

| Option | Outcome |
| --- | --- |
| Prototype: contents refused for 1 s after another's write, names without states, periodic renewals | 2.2 times 0.3.0 with each job on one mount, but 1.3 times with the manager on another: 51 reads and 6.5 recalls per job. No hard links, no recovery |
| The same with delegated directories | Lost 8% with a manager. Not built |
| One renewal per client, relayed by a node | Not built. It adds a hop and a point of failure, and idle clients still pay |
| **Every call extends the leases on its shard; expired leases stay recorded** | Built. A recall for an expired holder waits in its queue and delays nobody. A client extends by itself only while it uses a lease that is about to end: 0.08 to 0.18 such calls per job |

Revocation sits in the leader's `Propose`, not in each handler, so a new operation cannot forget it. The hard case is that an unlink
changes whichever inode has the name when its entry is applied. Serializing proposals per name would lose batching, and checking a logged
list of revoked inodes in `Apply` could starve on a hot name. Instead `Apply` reports each new target of a name before it becomes visible,
and the commands in flight for that name block grants on it.

A new leader must know which keys may have long leases. Logging each key, as 0.3.0 did, does not scale to a software tree. It logs one
ctime instead: only inodes at or below it get long leases. That compares two replicated values, so no clock is trusted. The ctime is also the
change counter by which a client revalidates its long leases with a new leader, in one call per shard.

## One job whose manager is on another mount

`bench wave --manager-addresses`, 4 mounts on one machine, 2,000 jobs with inputs cut to 20 kB. Calls per job in the middle half of the run.
Three quarters of the jobs publish two files, and the rest one directory.

| Step | Reads | Recalls | Mutations |
| --- | --- | --- | --- |
| Manager: mkdir, script, link | 1 absent name | | 3 creates, 1 commit |
| Job: enters the directory, reads script, link, software, reference and input | 1 name, which brings the contents and states; 0.3 for directories on another shard; 0.1 others | | |
| Job: log, scratch files, outputs | 0 | 1: the first create takes the contents from the manager | 5 creates, 0.25 mkdir, 7 commits, 2 unlinks |
| Job: publishes | 1.75 absent destinations | **0** | 1.75 renames |
| Manager: polls `.exitcode` | 2, however long it polls: the second leases the absent name | | |
| Job: writes `.exitcode` | 0 | 0.9 for the name, 0.06 for its state | 1 create, 1 commit |
| Manager: reads the results | 2 in the job's directory; 1.75 published names; 1.5 for their inodes; 0.25 listings | | |
| Manager: cleans up | 1 listing, which leases its names; 1 for the directory's own name | 1 at the first unlink, for all files; 1 at rmdir | 4 unlinks, 1 rmdir |
| **Total** | **13.9** (0.3.0: 83) | **4.0** | **27.1** |

The rows are assigned from a trace of the names in each call. With the mount's own changes, which skip a replaced file's lookup and
prefetch the rest before the rename lock, the total is 12.8 reads.

| Change | Its own effect |
| --- | --- |
| Leases as first built | 83 to 15.9 reads per job |
| A listing of a small, contended directory leases its names | 15.9 to 13.9 |
| No state lease through a name whose lease was refused | `publish`: 0.99 to 0.32 recalls in a prepare per publication. This was a wrong guess of the first version: readers leased each inode just before it was replaced |
| A suspended state lease ends without a recall; the refusal counts from the first | 0.32 to 0.06, in a run twice as long |
| Short leases on a stable inode become long | 7 to 17% fewer calls in the three periods with a paused node below; none in the steady state |

## Measurements

Leases alone, without the mount's changes, on one idle machine over loopback, where a read is cheap. Three alternating runs:

| | Before | With leases |
| --- | --- | --- |
| Wave with remote managers, thousand jobs/h | 286, 451, 465 | 497, 491, 505 |
| `publish`, per second | 349, 317, 323 | 328, 346, 370 |

The difference in `publish` is within the noise. The rest ran on a heavily loaded machine:

| | Result |
| --- | --- |
| Import of 255 modules, cold; warm; warm from hard links | 167 calls; 3; 4. The warm calls are extensions |
| Longest create or save: leader killed; leader paused; holder paused | 1.2 s; 1.8 s; 1.0 s |
| 1,000 clients resolve 10,000 paths a second in a tree of 256 files over 12 shards | 3,300 calls/s in the first 12 s, then 1,900; 2,900 to 4,400 with a node paused |
| Changing one of those files: all holders alive; its leader just paused | 40 to 87 ms; 7.9 s |

On 3 + 6 + 8 separate machines with remote managers, together with the mount's and the transactions' changes, one run of the wave reached 2.05
times 0.3.0. `publish` did not gain there: 90 to 98 a second against 103. Its names are contended and get no leases, its renames spanned three
shards, and its lookups waited for their commits. A lookup of a replaced name now reads the leader's view of a staged rename; that change was not timed alone.

The cost: after a leader change every mutation on the shard waits 1 s, where only changes of directories did. A busy client still calls each
shard whose leases it uses, once per 0.8 s or 5.4 s, though never more often than it would have read there.

## Planted bugs

The simulator's scenario `leases` compares every cache with the committed state after each log entry. Each bug ran for up to 200 seeds.

| Bug | First failing seed |
| --- | --: |
| A read that overlaps a revocation is granted | 1 |
| A cross-shard prepare recalls nothing | 1 |
| The client keeps the leases of an earlier term | 1 |
| No margin for clock drift | 1 |
| The inode of a removed or renamed name is not revoked | 2 |
| A long lease is awaited only as long as a short one | 2 |
| The client stores a grant that overlaps its own mutation | 2 |
| The client writes a result through after a recall or a second mutation | 6 |
| The client stores a grant that arrives after its recall | 10 |
| A name's new target is not blocked | 16 |
| A new leader does not wait for long leases | 20 |
| A delayed copy of a mutation skips its own client's newer leases | 58 |
| A name with an intent is granted; the keys of a proposal in doubt are granted | Not found |

The last two need a switch of threads inside a handler, which the simulator does not make. Unit tests cover them. Three more bugs stay
planted in `TestLeaseScenarioDetectsPlantedBugs`. The check itself was wrong three times: it expected the old target while the intent of a
returned rename was unresolved, then the new one after a rename between two links of one file, and it let clients read the inode of a mkdir
that had not returned.

One seed in 1,200 found a real gap: revalidation returned a name that had an intent, because a transaction that expects a refusal leaves the
ctime alone. Such an intent always aborts, so no answer was wrong, but revalidation now skips those directories.
