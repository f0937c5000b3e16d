# A cached write beside `mmap` calls undoes a later store (regions-6)

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** one process sets a byte with `pwrite`, and another polls and clears it through a mapping. While others called `mmap` in a
  loop, the byte came back 17 times in 50 s.
- **Likely cause,** not traced: `mmap` forces the writeback of the store before the WRITE is applied.
- **Fix:** none was tried.
- **Test:** the intermittent expected failure `TestWritesToAMappedFile/WriteBesideMmapCallsKeepsALaterStore`.
  It has not shown the symptom in 27 runs. The original script needs busy CPUs, and then shows it about once in 2,000 writes.

## Release 0.6.0

A buffered `mmap` forces no writeback, but `munmap` does, and two workers can apply the requests in either order. A WRITE now omits
the bytes that a writeback with a later request id has delivered. `TestLaterWritebackSupersedesAWrite` has that order.
