# limits-6: open listings took the mount beyond its memory limit

**Found by:** an independent model.

**Symptom:** 240 open listings of a directory with 500,000 names got a mount of 1 GiB killed.

**Cause:** Each handle copied the shared slice of entries, to prepend `.` and `..`. By reading, each also had its own slice if the
directory changed between the listings, and its own entries in a sealed tree.

**Fix:** The dots are separate. The handles' distinct slices have a bound, beyond which a listing is packed, and so shares its unchanged
pages. A large sealed directory is packed while it is read. Near the memory limit, a further packed listing fails with `ENOMEM`.
The reproduction's peak was then 191 MiB. A further trial showed that the client's copy of a million names ignored the limit, and took a
mount of 256 MiB to 251 MiB. Its bound now follows the limit.

**Cost:** Beyond the bound, each listing compresses its entries once. Below 1 GiB, or with long names, fewer directories get a copy.

**Failed attempt:** A bound that assumed the longest names left the reproduction's directory without a copy. Each of its 320 listings then read
the whole directory, and the script timed out. The size of an entry is now estimated from the first page.

**Tests:** `TestOpenListingsShareTheirMemory` and `TestListingCopiesFollowTheMemoryLimit`.
