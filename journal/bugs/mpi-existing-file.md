# An MPI job over an existing file can succeed and lose the writes of some mounts (open after a truncation to 0)

- **Found by** running Open MPI 4.1.4 against the rules of [parallel-writers.md](../parallel-writers.md).
- **Symptom:** 12 of 16 workloads exited with 0 and left a wrong file. All 16 were right on a new file.
- **Cause:** either the ranks overwrite in place and the library drops the `EIO` of `close`, or they truncate the file to 0, as HDF5
  does, and so are rewriters. `dcp` drops the result of `mfu_copy_close_file` too (read, not run).
- **Remedy:** remove the file before the job starts.
- **Test:** the expected failures in `TestRanksWriteAnExistingFile`.

## Proof of impossibility

This holds under the rules for whole versions, and is no limit of the kernel.

1. **In place.** Each rank opens the file and overwrites a part. Until the first `close`, those calls are also the beginning of two
   complete overwrites in different orders, of which no call may fail. So only `close` can fail, and it does. `mca_fs_base_file_close`
   ignores that result and returns `OMPI_SUCCESS`. ROMIO's jobs exit with 0 as well (measured).
2. **After a truncation.** With OMPIO each rank calls `ftruncate(0)` on the nonempty file, and with ROMIO rank 0 does (`strace`). Such a
   writer is a rewriter, whose save neither merges nor fails. A rank that has closed earlier makes no further call that could fail.
3. **Over a short file.** A rank whose first chunk covers the old file makes the calls of a rewriter, and may save last.

Merging disjoint overwrites would cure the first case, and merging disjoint rewriters the second under OMPIO. Either would mix the versions of
competing writers that call `fsync` or write sparse files.

Checked by a second model.

## Release 0.6.1

Cases 1 and 3 are fixed: [disjoint updates merge](../disjoint-updates.md). `TestRanksWriteAnExistingFile` requires the right file for the raw workloads of OMPIO and ROMIO,
and for the calls of `dcp` over five old sizes. `dcp` itself was not run.

**Failed attempt for case 2.** A writer that had called `ftruncate(0)` merged like an overwriter, if another had truncated too and had no data in its ranges. Each of four
truncating workloads, three of them HDF5, ran twice over an existing file:

| | Right | Error | Wrong, with exit code 0 |
| --- | --- | --- | --- |
| OMPIO | 8 | 0 | 0 |
| ROMIO | 2 | 2 | 4 |

With ROMIO only rank 0 truncates. If it saves last, it cannot tell the other ranks' bytes from the old ones that a rerun repeats. The attempt also published mixed versions of
truncating rewriters in 9 of the 16 cells of `RewritersOfAnyFileSaveWholeVersions`: 6 with `fsync`, which merging only at `close` would avoid, and 3 of sparse writers without it.
Those make the calls of OMPIO's ranks. The attempt was dropped, because it gives up whole versions of rewriters and still needs the same remedy.

## Ranks that each truncate (second attempt, undone)

The attempt above merged any two truncators. From 4bd5c960 on, only an `ftruncate(0)` merged, and only if it was its writer's first change and emptied the newest
version. `O_TRUNC` kept its rule. Three OMPIO workloads, two of them HDF5, then left the right file. The design was:

- Such a save is sent as a partial update, so the shard records `last_rewrite` without `last_overwrite`. That pair tells the other ranks that their truncation
  is saved. They merge if the newest version has only holes in their ranges. It needs no format and no change of the shard.
- Two rewriters without holes both write byte 0, so they never merge, and the later one wins. Written zeros count as data here.
- A truncator with holes that cannot merge gives `EIO`, unless it overwrites all data of the newest version or has missed a declared rewrite.
  Two identical sparse jobs therefore still both succeed.
- **Cost.** Two sparse `ftruncate` rewriters on two machines make the calls of ranks, so they merge if disjoint, and the second can fail if not. The same holds at
  an `fsync` of one that writes backward. `RewritersOfAnyFileSaveWholeVersions` has a new rule for those cells. A truncator that has missed a save needs a
  second commit and two reads of the state. The first truncation of a descriptor that has read needs one read.
- **Regressions** that an independent model found. A rewriter that saved before its first write merged like an idle rank, and its writes then left the other
  version's tail. A first fix gave `EIO` if such a tail remained. It missed a rewriter that covered all merged bytes and then merged with the rest, and failed
  programs that had worked. Now any write over merged data that the writer has not read is the conflict that it would have had (`isLateConflict`), and the
  save that wins drops the merged bytes. After a read it is an update, as in data sieving. A writer that truncates a version which is already empty is no rewriter, so it
  gets `EIO` if it would keep a tail. Keeping the working copy on its old base was rejected: a clean copy must have the bytes of its base.
  A rewriter that set its size first failed at an `fsync` halfway, and now wins. `RandomSequentialTruncatorsSaveWholeVersions` checks the final file.

**Further regressions (last3-1, last3-3),** found by an independent model in 12 of 12 cases: a sequential rewriter that set its size, and saved or locked before its first write, got `EIO`
if another machine had patched or extended the file. So did its second partial `fsync` beside another rewriter. Both won in 0.6.0.

### Why it was undone

The requirement is: "Concurrent writers to the same file produce whole versions, one of which wins; a reader never sees blocks from two versions mixed."
0.6.0 also promised that a truncation to 0 wins as a whole.

- A writer that truncates to 0 declares every byte of its version, holes included. Two such writers are never disjoint, and their merge is a version that neither has written.
- No rule serves both. An OMPIO rank and a sparse rewriter each call `open`, `ftruncate(0)`, `pwrite` and `close`, with the same arguments. Merging only at `close`
  would spare the rewriters that call `fsync`, but not the sparse ones.
- The merge was not always a local disk's result either. If the second `ftruncate` followed the first writer's unsaved write, that write survived it.
- Letting every working copy without foreign data win would have cured last3-1, but left the mixed versions. It was not built.

**Fix.** The mergeable truncation is deleted, so the truncation of a nonempty file to 0 makes a rewriter again. Two independent parts remain: workers that
[set the size first](mounts-2-workers-set-the-size.md) merge, and the truncator of an empty version fails instead of keeping a merged tail (`late_conflict.go`).

**Cost.** Parallel HDF5 over an existing file loses the writes of all but one mount with OMPIO too, as in 0.6.0. History has them.

**Tests.** `RewritersOfAnyFileSaveWholeVersions` has its former oracle in all cells: a truncator's save publishes exactly its own bytes. See also
`RandomSparseTruncatorsSaveWholeVersions`, `TruncatorWinsOverAnySave`, `PresizedRewriterWinsOverAnUpdate`, `PresizedRewriterWinsAtItsSecondSync` and `TestTruncatingRanksMatchModel`.

## Only rank 0 truncates (open)

With ROMIO the other ranks edit the old version, and the truncation must stay unsaved until its writer's `close`, or a reader would see an empty file.
No `pwrite` may fail, because the calls are the beginning of two complete rewrites. So the saves would have to merge:

- If rank 0 saves first, the others could merge into its holes. Alone, that would only make the result depend on the order of the closes.
- If it saves last, it must know which bytes the others have written. A rerun writes equal bytes, in equal blocks, so neither bytes nor extents show that.
  A version would have to store its written ranges, which is a new format. Keeping all old bytes in its holes would undo the truncation.

Rank 0 is a rewriter, so it discards earlier saves, and later ones fail. ROMIO drops the error of `close`.
`TestRanksWriteAnExistingFile/*/raw+truncate+barrier` expects the wrong file with both implementations.

## A hang of the test

`TestRanksWriteAnExistingFile/ompio/copy` once timed out after its expected `EIO`. Two ranks had called `MPI_Abort` while the others finalized.
A program that does only that, with no file and no mount, hung `mpirun` in 11 of 303 runs and crashed it in 22. The failing ranks
of `copy` now finalize and exit with 1: 0 of 74 such runs hung or crashed. The MPI-IO workloads still abort, because their other ranks
would wait in a collective call.
