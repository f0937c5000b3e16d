# A refused `clone` kept its reservations for 30 s

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** Other users got `EDQUOT` in an empty project.
- **Cause:** Inferred, not traced: the failure cancelled sibling `Reserve` calls, and their releases overtook them on the shard.
- **Fix:** A request for quota outlasts its context by up to 1 s, so the release follows its answer.
- **Cost:** In an outage, a killed writer exits up to 1 s later. A request that takes longer can still be overtaken, and its reservation then expires.
- **Test:** `TestRequestForQuotaOutlastsItsContext`.
