# `erase` destroyed files that never had the path (snapshots-1, snapshots-5)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** after `mv /incoming /run41; mkdir /incoming`, the erasure of `/incoming/sample.bam` irreversibly erased `/run41/sample.bam`, or its
  history.
- **Cause:** the search entered every directory that had once had a name, and took all its entries of any time. It also took a former name of a
  directory for the present one, because it assumed an order that the listing does not have.
- **Fix:** the search intersects the periods of all components, and applies a former path only to snapshots from before its end. The present name is
  chosen explicitly.
- **Cost:** none.
- **Test:** `TestEraseLeavesFilesThatNeverHadThePath`.
