# Fragments outside the map's layouts were never used again

- **Found by** an independent model that tested erasure coding.
- **Symptom:** after a restore, or an expansion whose new nodes started first, up to 60% of the coded files gave `EIO` with all disks present.
- **Cause:** reads and rebuilds searched only the nodes of the layouts in the map. A restored map lacks later layouts, and the clean version
  passes the layout of nodes that are out. A copy healed, because its owner fetches it from whoever offers it; a fragment needs seven others.
- **Fix:** assemblies, repair, clients and `fsck` ask all other running nodes before they give up on a block. Repair offers no block that this search
  shows to be undecodable, so an outage of several racks costs one batched query per node, and not one search per fragment.
- **Rejected:** keeping a layout until its nodes are evacuated. That cannot help a restored map or a cluster that has already forgotten the
  layout, and the audit that evacuates a node itself waits for the clean version. Copying a fragment from its sender would break B6, since parity has no hash.
- **Cost:** the read of a block that no holder has asks every node once more.
- **Tests:** `TestB3FragmentsOutsideEveryLayoutAreReadAndMoved`, `TestB3GetFindsBlockOutsideEveryLayout`.
