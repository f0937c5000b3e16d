# An appender's offset counts from an outdated size (open)

- **Found by** the differential profile `Resizes`, which now calls `SEEK_END` before it compares offsets.
- **Symptom.** After another writer has changed the size, `SEEK_CUR` after an append gives the old size plus the appended bytes.
  A `read` starts there too. The content of the file is right.
- **Cause.** `generic_write_checks` takes the offset from the kernel's size before it sends the WRITE, whose reply has only a count.
- **Left to try.** Give the appenders' inodes the size after each resize of their mount. Another mount's change is not known in time.
- **Test.** `TestAppendOffsetAfterAResize`.

## Proof of impossibility

This covers only another mount's change. A resize on the appender's own mount is curable, and open.

1. In Linux 6.12, `fuse_direct_write_iter` and `fuse_cache_write_iter` without a writeback cache send no request before `generic_write_checks`.
   Its `generic_write_checks_count` sets `ki_pos` to the cached `i_size`.
2. `fuse_send_write` takes only a count from the reply, and rejects one above the request's. `fuse_file_llseek` serves `SEEK_CUR` without a request.
   So the offset is fixed before the mount learns of the call, and the mount can neither correct it nor fail its query.
3. Let two mounts with the current size n each append k bytes at the same instant. Both offsets become n + k, although one append ends at n + 2k.
   No lease or earlier notification helps, because neither mount knew of a call before both kernels had read the size. A size query before the write has the same race.
4. The only possible error is to fail one of the writes, which breaks the promise that concurrent appends of several mounts all succeed.
