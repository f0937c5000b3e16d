# disks-14: a client that started with a faulty link to the control leader got no tunnel

**Found by:** An independent model that tested disk and network faults.

**Symptom:** Commands took 3 to 55 s or failed after 60 s, and a mount did not start.

**Cause:** One path check ran per address. The overdue call kept one running, which sees no connection and does nothing, so the search after a failed dial was nearly always
suppressed. A search also needs a map, whose refresh started at the unreachable node.

**Fix:** A failed dial has its own check, and the first map is requested from all seeds at once. The second change alone, which was the first guess, left 2 of 12 commands failing.
With both, 12 of 12 took 3.1 to 3.4 s. With a link that drops only large packets, a mount starts after the handshake timeout of 10 s.

**Tests:** `TestFailedDialOpensATunnelDuringAPathCheck`, `TestNodesStartWhileCutFromTheControlLeader`.
