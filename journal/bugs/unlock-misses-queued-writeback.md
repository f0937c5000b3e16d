# A save missed stores whose writeback had already begun

- **Found by** `TestLocks/LMDBCreationExcludesWaitingMount`, in one of two full runs on Linux 6.1. It passed 24 of 24 runs alone.
- **Symptom.** A mount that waited for the lock of a new LMDB environment got it instead of `ENOLCK`. The creator's downgrade had saved the file without its magic number.
- **Cause.** Before Linux 6.16, a page is clean once `fuse_writepages` has copied it, and `fuse_launder_folio` waits only for a page that is dirty.
  So the eviction before a save returned while a WRITE of the flusher, of `munmap` or of a child's close was still queued.
  Every caller of `writeBackMappings` had that race: unlocks, downgrades, hand-offs, seeks and exits. The failed run left no trace of which writeback it was.
- **Wrong guess.** The first hypothesis needed an earlier eviction, after `ftruncate`. A cached page is enough.
- **Fix.** On those kernels the eviction is followed by a drain of the pages, or by a child's `fsync` for more than 256 KiB. If both fail, the saves of a mapped file give `EIO`.
- **Cost.** Before Linux 6.16, one call of a child per unlock of a read-write open that has cached pages.
- **Test.** `TestUnlockSavesStoresWhoseWritebackIsQueued` stops the kernel's queue of background requests. On 6.1 it failed at once without the fix.
