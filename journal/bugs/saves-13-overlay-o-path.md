# saves-13: `O_PATH` through overlayfs gives `ESTALE`

**Found by:** an independent model that tested the fixes.

**Symptom:** It does for a lower file that was read before.

**Cause:** An `O_PATH` descriptor needs its own node, and overlayfs refuses a change of node.

**Fix:** An overlay never writes its lower file, so below a layer every LOOKUP returns the readers' node. The mount learns of a layer from the STATFS
that `ovl_check_namelen` sends for it during `mount`, so no path is compared.

**Failed attempts:** Mapping the opened path through the caller's mount table missed symbolic links, bind mounts and relative layers.
Giving every `O_PATH` the shared node once let a mapping of the reopened descriptor change a reader's pages.

**Limit:** A mount that cannot inspect the `mount` call does not know the layer, and the overlay gives `ESTALE`.

**Cost:** One inspection per `statfs`. Below a layer, a writer outside the overlay walks its path twice.

**Test:** `TestKernelIdentity/OverlayOpensAFileWithOPath` and `OverlayOpensASymbolicLinkWithOPath`.
