# Repeated elections kept a dead mount's locks (K152)

**Found by:** the [audit](../audit.md), in which a killed mount's session lasted 200 s.

**Cause:** the expiry timers were only in the leader's memory.

| Option | Outcome |
| --- | --- |
| Copy the timers to the followers in heartbeats | A renewal just before the leader's death would be forgotten, and a live client could expire early |
| Store them in the session records | Needs a new format |
| **Log them, and keep them in each replica's memory** | Chosen |

**Fix:** once a second, the leader logs the idle times above 3 s in an entry that earlier releases apply as an empty `forget_sessions`. It logs a session's removal from that list before it answers
its renewal. A successor takes the list only if no other leader has served since, which it tells from the empty entry with which each term begins. It continues the timers after 3 s.

With the leader killed every 12 s on a local cluster, another mount got the lock after 43 s and 4 kills. Before the fix it had none after 130 s and 11 kills (one run each).

**Cost:** about 27 small log entries per dead client, and one commit for the first renewal after a gap of 3 s. Terms below 3 s, a leader of an earlier release, and one that has only just started, still restart or stop the timers.

**Tests:** `TestG4NewLeaderContinuesTheTimerOfAnIdleSession`, `TestIdleTimesPassOnlyToTheDirectSuccessor`, and `idle_times_test.go` of package `session`.

## An election during a network outage

- **Found by** a model tester of that fix. Two mounts were cut off 8 s apart, and the leader changed 8 s later. The first mount's session expired after 33 s, not after 20 timeouts.
- **Cause:** the second session was not logged yet, so its timer restarted. It became overdue, which shows the outage, only after the first one's timer had run out.
- **Fix:** an inherited timer expires nothing while the overdue sessions and those that have not reached the new leader would together be an outage.
- **Cost:** a dead mount's session lasts until enough others have found the leader, and no longer than with a restarted timer.
- **Test:** `TestInheritedTimerWaitsUntilAnOutageIsExcluded`.
