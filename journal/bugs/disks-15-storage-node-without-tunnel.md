# disks-15: a storage node that was cut from the control leader did not register

**Found by:** An independent model that tested disk and network faults.

**Symptom:** After its restart, every save on a cluster of three storage nodes failed.

**Cause:** Only clients and administrators could open tunnels.

**Fix:** Storage nodes can too. The target is still a metadata node of the map, which authenticates the caller itself. It also needs the fix of disks-14.

**Tests:** `TestNodesStartWhileCutFromTheControlLeader`.
