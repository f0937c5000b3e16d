# mount-29: a store undid a disjoint write to the same page

**Found by** an independent model that tested the mount.

**Symptom.** On one mount, a store to byte 0 of a mapping undid another writer's saved byte 99.

**Cause.** As in mount-12, the whole page counted as changed.

**Failed attempt.** The footprint had only the bytes that differ, and a merge dropped the rest of each page. That mixed two
versions (locks-4), and was undone.

**Why no fix is possible.** The file has `1000`, and another open writes `25` at offset 0. Program A stores `1` to the last byte of
a mapping. Program B stores `1001` to all four. A merge must give `2501` for A. For B that is a mix of two versions, which the
brief forbids. The mount cannot distinguish them. In `fs/fuse/file.c` of Linux 6.12:

| Step | What the mount learns |
| --- | --- |
| `fuse_file_mmap` | Nothing: it sends no request of its own |
| The first fault, `filemap_fault` | A READ of whole pages, if they are not cached. A load can cause it before any store |
| The first store, `fuse_page_mkwrite` | Nothing: it locks the page and waits for its writeback |
| Further stores | Nothing: the page is writable, so they do not enter the kernel |
| Writeback, `fuse_writepages` | A WRITE of the whole page up to the size: `1001` for both programs |

So every rule gives both programs one result, and only "the last save wins as a whole" is right for B. It is what the brief
promises to A too. Record locks state the ranges, and merge exactly.

| Alternative | Why not |
| --- | --- |
| Copy the other write into the mapping | A reader of the mapping sees two versions. And if B has stored already, the result is `2501` |
| Fill the page with marker bytes | Loads return them |
| Dirty bits, `userfaultfd` | They too have the granularity of a page |
| Fail the later save | It also fails B, whose save must win (`TestMappedMerges/StoreOfUnchangedValuesMixesNoVersions`). After `munmap` no call reports the error |

**Review** by another model, against Linux 6.12.124: the argument has no gap. A comparison of the page with the bytes that were served
is the failed attempt: for both programs it finds only the last byte. `fuse_page_mkwrite` calls `file_update_time`, but that has no
offset, and `S_NOCMTIME` disables it. A writeback just before the other write cannot order the stores that follow it.

**Test.** `TestMappedMerges/StoreMergesWithAWriteToItsPage`, which is expected to fail.

## Release 0.6.0

The later save now gives `EIO`, unless it has overwritten the whole file (`TestMappedMerges/StoreConflictsWithAWriteToItsPage`).

## Proof of impossibility

What remains is a mapping that has stored to every page, beside a write-only open. Program B above is then a rewriter, whose save must
succeed, and by the table above program A sends the same requests. `TestMappedMerges/StoreToEveryPageIsARewrite` has A.

A second model checked the proof against `fs/fuse` of Linux 6.12, and a third against `mm`: it holds. `do_shared_fault` and
`wp_page_shared` call only `fault` and `page_mkwrite`, before the store executes, and `fault_dirty_shared_page` marks the whole folio.
`folio_clear_dirty_for_io` write-protects it again only at a writeback, which need not occur between two stores.

## Release 0.6.1

The proof assumed that program B must succeed. On one mount, stores no longer make a rewrite: both programs get `EIO`, the other open's version remains, and history has
the mapping's bytes as an `unpublished` revision. That removed the distinction between read-write and write-only opens. The cost is B's error.
Tests: `TestMappedMerges/StoreToEveryPageIsNoRewrite` and `StoreOfUnchangedValuesMixesNoVersions`.

**Failed attempt.** The same rule between machines made a mapping that covers its file lose to another machine's earlier rewrite. That broke five
tests of "the last rewrite wins", two of them for a mapping without a descriptor, where no call can report the error.

**Second failed attempt (open).** Stores to every page won only over a truncation to 0, and gave `EIO` beside any other save. A mapping that really rewrites all bytes
makes the same calls, so without `msync` it went silently into history beside an earlier write in place (`MappingOfLivingProcessIsTheLastSave`), and the second of two
mapped rewriters failed. It was undone. Between machines a store to every page still wins (`StoreToEveryPageBesideAnotherMachine`, expected to fail).
