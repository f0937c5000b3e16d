# A save's check counted two copies in one failure domain

- **Found by** an independent model that checked recorded histories under faults. 360a2caf had it too.
- **Symptom.** A hedge beside a starved node left two copies in one of three racks, and a node of a second rack died before `close`. The close succeeded with
  the block in two racks, although the second had healthy nodes. The loss of those two racks then gave `EIO`. It showed in 2 of 3 runs.
- **Cause.** The check of copies counted nodes, while a put counts domains (B1).
- **Fix.** The check counts one copy per domain, and puts another if a further domain answers. It accepts a repeated domain only if all candidates in the
  further domains are down, fail the call or fail a probe. The case then passed 3 of 3 runs.
- **Cost.** While one of three racks is lost, a check asks all candidates, which is one more round trip, or up to a second for the first probes.
  If the rack returns before `close`, the close copies the blocks that were written without it. Neither was timed.
- **Test.** `TestB1CheckCountsTwoCopiesInOneDomainOnlyIfAnotherIsLost`.
