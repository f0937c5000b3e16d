# A descriptor from a sealed tree missed all appends after `unseal`

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `fstat` and `read` stopped at the sealed size permanently.
- **Cause:** A sealed open takes no reader lease, and the kernel caches its size for ten years.
- **Fix:** Partly fixed. Every 2 s a mount checks the seals of its open files. After an unseal their handles become ordinary readers. An append within
  that interval is seen late.
- **Rejected:** A reader lease at each sealed open: thousands of mounts would call the shard for every file again, which a seal exists to avoid.
- **Cost:** One leased read per sealed tree with open files, every 2 s.
- **Test:** `TestSealedTree/DescriptorsAfterAnUnseal`. `SealedDescriptorSeesAnImmediateAppend` is expected to fail.
