# Directory leases

**Problem.** The kernel looks up every component of every path. In a wave at scale 0.25 the mounts
received 584 LOOKUPs per job. Without a cache each is a linearizable read, or two if the directory's
inode is on another shard, and the root's shard serves all clients. The wave also renames and removes
directories that other mounts have just resolved, so waiting for a 1 s lease to expire is not an option.

## Design

| Choice | Reason | Rejected |
| --- | --- | --- |
| A lease is keyed by (parent, name), or by the directory for its mode and owner | The request names the key, and revoking an unleased key costs one map lookup | Keying by the child's inode needs a read before the proposal, and the entry can change in between |
| One long poll per (client, shard) renews, delivers recalls and acknowledges them | A recall is one round trip, and clients need no listener | A separate recall poll would allow renewals every 0.8 s instead of 0.375 s, but is a second protocol. Not built |
| A session's own mutation does not wait for its own lease | The commonest holder of a job's directory is the mount that renames it. Its client drops the key before it sends | Waiting adds a round trip while the kernel holds the mount's rename lock |
| Grants and invalidations are ordered by counters over 1,024 hash stripes, at both ends | Fixed memory; a collision only refuses a grant | Tracking every read in flight by key |

With it, 481 of those 584 LOOKUPs per job were answered without a call.

The exemption has a trap. A mutation that the client gave up on can arrive later and skip the recall of
a lease that was granted meanwhile. After such a mutation the client therefore registers its holders
without a session (`TestN5AbandonedMutationWaitsForItsOwnClient`).

A new leader delays the rename, rmdir, chmod and chown of directories by one lease duration. At first it
delayed renames of files too, because it revoked before it knew the type. It now proposes a rename that
refuses to move a directory, and revokes only if that is refused.

The tests can fail: with recalls removed from `Revoke`, all four seeds of `test/model` and
`TestN5LeasedPathsAreNeverStale` failed within 2 s.

## Wrong guess: renewals are negligible

The first version started renewing at a shard's first directory read and stopped after 5 idle seconds.
That is 2.7 calls/s for each (client, shard) pair in use: 2,540 clients on 36 shards would send 247,000
renewals a second to save part of 60,000 operations.

Now renewals start after 6 directory reads within a second. Each hit earns a credit (at most 16), each
renewal spends one, and the client releases the shard at zero.

Calls to shards per `Stat` of a path of depth 4, renewals included. 12 shards, 10 clients for 10 s,
Poisson arrivals, 64 directories with Zipf popularity, cold caches; one run each:

| Stats per second per client | No leases | Idle timeout | Credits |
| --- | --- | --- | --- |
| 1 | 5.73 | 22.00 | 5.67 |
| 5 | 5.80 | 7.58 | 4.85 |
| 24 | 5.79 | 3.05 | 3.14 |
| 100 | 5.78 | 1.56 | 1.65 |

Credits cost a busy client 3 to 6% over its first 10 s, and in these runs were never worse than no leases.
A busy client still pays 2.7 calls/s per shard. One renewal per metadata node instead of per shard would
divide that by 4; it is not built. [shared-leases.md](shared-leases.md) has what thousands of clients needed.

## The clock is a system call

Go has no vDSO path for `CLOCK_BOOTTIME`. Reading it for each of a lookup's two or three leases was 9% of
a client's CPU in a stat loop. One reading per lookup is as safe, because the lookup is linearized at or
after it. CPU per hit, three runs each on a loaded machine: as root 1.10-1.24 µs before and 0.60-0.69 µs
after; as another user 1.69-1.78 µs before and 0.67-0.74 µs after.

## The duration is in the log

A review of shared leases found that a new leader waited for its own duration, not its predecessor's. After a restart
from 1 h to 10 ms, a rename returned while a lease on the old name had an hour left. With a restart to `"0s"` it did not
wait at all, and a shared lease of the default 8 s outlasts a restart. Documenting "all nodes use the same duration"
does not cover a change of the setting. A leader now raises the logged duration before its first call, and lowers it
once eight times the old one has passed. 0.1.0 logged none, so its leases are taken to have the new leader's duration.

The same review suspected that a directory move across shards could never wait for the expiry of a dead shared holder (8 s), because a
call between shards ends after 4 s. That was wrong: the recall keeps its deadline, and the client's retry waits the rest.
