# leases-1: an identical header merged independent writers

- **Found by** an independent model that tested the fixes of mappings.
- **Symptom:** a writer that never mapped the file had the same header as a mapping's save. The result mixed both, and lacked its `ftruncate`.
- **Cause:** the fix of write-before-mapping merged an identical overlap without evidence of the writer's own mapping.
- **Fix:** that merge needs the evidence, a newest version from the mapped view, and no unsaved truncation below its size. Workers that leave
  no evidence still keep their stores: if that version has the size and all written bytes of a private copy, the copy's save commits
  nothing (`openfile/redundant_save.go`). The copy then moves to that version; see regions-1 and regions-2.
- **Cost:** such a save compares its written ranges, up to the first difference, and adds no version to the history.
- **Tests:** in `TestMappedWorkers`, `IndependentWriterWithTheSameHeaderStaysWhole` and `RedundantSaveIsNotRepeated`.
