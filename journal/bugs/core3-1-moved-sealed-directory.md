# A client kept the former parent of a moved sealed directory

**Found by:** an independent model that tested long leases with 256 clients and rolling restarts.

**Symptom:** after a change of leader and a move of a sealed tree, a job's `../marker` read the former parent's file, and `ListQuotas` gave that project an empty path.

**Cause:** a client revalidates a lease of an earlier leader by a hash of the inode's attributes. The move of a frozen directory changes its parent, and no attribute.

**Fix:** the leader revalidates no frozen directory that has ever moved. That also covers clients of 0.6.0.

**Rejected:** counting the move in the attributes, which needs a new format. A hash with the parent would differ between releases.

**Cost:** each client reads such a directory again after a change of leader. The inodes below it are still revalidated.

**Test:** `TestN5RevalidationRefusesAMovedFrozenDirectory`.
