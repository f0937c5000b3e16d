# disks-5: verification read the page cache

**Found by:** an independent model that tested disk and restart faults.

**Symptom:** A bit was flipped on the device below cached pages. Three scrub passes and `fsck` found nothing, and a later put of
the same bytes counted the damaged copy as one of its three.

**Cause:** `Verify` and `reuseCopy` used the buffered descriptor of gets.

**Fix:** Both open the segment by its path and read with `O_DIRECT`. Stamps and the confirmations of repair call `Verify`, so they
do too. Dropping the pages with `posix_fadvise` was rejected: it skips pages that are in use, and it would empty the cache of hot
blocks.

**Cost:** Each put or stamp of a block that the node already has costs one read of the device. Not measured.

**Test:** `TestDamageBelowThePageCacheIsFound`, on ext4 in a loop device.
