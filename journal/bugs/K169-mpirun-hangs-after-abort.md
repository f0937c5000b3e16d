# `mpirun` hangs after an expected error (K169)

- **Found by** a review of the flaky tests. `TestRanksWriteAnExistingFile` could time out.
- **Cause.** Open MPI's `mpirun` hangs or crashes if a rank calls `MPI_Abort` while another is in `MPI_Finalize`. The earlier fix covered only the `copy` workload.
- **Fix.** All workloads end with a barrier, so no rank finalizes until all have succeeded. The special case of `copy` is gone, and no assertion has changed.
- **Measured** with a program in which two of four ranks abort, without a mount: 1 hang and 14 crashes in 120 runs, and none in 120 with the barrier.
- **Rejected.** Killing `mpirun` once the expected error appears would hide a hang that the mount causes.
