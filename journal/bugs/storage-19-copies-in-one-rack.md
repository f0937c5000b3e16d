# storage-19: a brief fault of the client put all copies in one rack

**Found by:** an independent model that tested storage and garbage collection.

**Symptom:** After the client's firewall had reset all connections for 2 s, the nearest rack got all three copies.

**Cause:** A put never forgot a failure, so every domain stayed lost and the first three acknowledgements counted.

**Fix:** When a failed node or a lost domain acknowledges, or the first acknowledgement comes from a stalled attempt, the put
discards all earlier failures, probes and stall times. A domain must then fail again to count as lost.

**Cost:** Such a put makes one more pass over a rack that is really down.

**Test:** `TestPutSpansThreeRacksAfterAllConnectionsWereReset`.
