# K138: coded reads were many times slower beside three paused nodes

- **Found by** the list of known issues, which had no test for it.
- **Symptom:** one reader of eight coded files of 192 MiB, on 12 nodes of which three are stopped. A file took up to 4.8 s instead of 0.25 s.
- **Cause:** an assembling node forgot a slow node after 2 s, and a read then waited 200 ms for it again. Nine nodes did that for three suspects each.
  Also, a get whose three owners were all paused waited 4 s, although every holder of a fragment can serve it.
- **Fix:** a suspect stays one until it answers a trial for which no read waits. A get passes a third owner whose machine is
  [known to be slow](../hedging.md#late-binding).
- **Not fixed:** the first file after the pause takes 2.5 to 3.4 s, as before, while the client and each node discover the three nodes.
- **Tests:** `TestSuspectIsAvoidedUntilItPassesATrial`, `TestGetPassesThreeOwnersOnSlowMachines`.

| Alternating runs on a loaded machine | Before | After |
| --- | --- | --- |
| MB/s without a fault | 669, 768, 883 | 626, 893, 853 |
| MB/s for all files with three nodes stopped | 212, 222, 282 | 365, 380, 300 |
| Seconds for files 2 to 8 | 5.1, 4.3, 3.2 | 1.8, 1.6, 2.0 |

None of these three runs had a block with three paused owners. The run with 4.8 s was an earlier one.
