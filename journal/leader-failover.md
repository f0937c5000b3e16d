# Finding the leader, and giving up on an unresponsive node

**Problem.** A paused or cut-off leader sends no error. A client must leave it within the 3 s stall budget,
but a healthy leader is also unresponsive for a second while it waits for a lease to expire, and for longer under overload.

| Option | Result |
| --- | --- |
| Cancel after 500 ms and retry elsewhere | Rejected by argument: once queueing exceeds the timeout, every attempt is cancelled after it has consumed the leader's time, and retries add load |
| The same with a doubling timeout | Rejected by argument: a client that has backed off to 2 s or 4 s misses the budget |
| **Keep the call in flight, and after 500 ms also ask the other replicas** | Chosen. Followers answer NotLeader cheaply. A new leader's answer wins, and a slow leader loses no work |

The duplicate is safe because a mutation keeps its (session, channel, sequence) identity. A call that is
answered in time starts no goroutine: the hedge runs on a timer's.

One node leads many shards, and a path crosses several. Paying 500 ms for each would exceed the budget at
depth 6, so a node that lost a hedge is marked, and calls to it hedge after 20 ms until it answers again.

**Measured.** `TestN1MutationsTakeEffectOnceAcrossFailovers` pauses one of three metadata nodes, resumes it
and kills another, under six clients. Their longest calls took 0.86, 0.88, 0.90, 0.93, 0.96 and 1.62 s, on a
machine with a load average above 100.

**Cost.** The context, timer and channel of the hedge are 12% of a Go API client's CPU in a stat loop (about
4 of 35 µs on that loaded machine). Left as it is.

**An expired session loses its results.** SessionExpired after an earlier attempt does not say whether that
attempt took effect. It is passed on, and the mutation repeated in a new session, only if it answered the
first attempt. This is stricter than necessary: a refused connection or a plain redirect also counts as an
earlier attempt, and the caller then gets EIO for a mutation that had no effect.

**Failure.** Calls after `Close` retried against the closed connection pool for the full 60 s. A test that
passed, but in 62 s, showed it.
