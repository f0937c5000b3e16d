# An MPI job whose ranks write the same bytes can succeed with a wrong file (open)

- **Found by** a model that ran parallel HDF5 with 6 ranks on 3 mounts, after the fix of [mpi-existing-file](mpi-existing-file.md).
- **Symptom:** with chunked datasets the job exited with 0, and the file had no HDF5 signature, also when it was new. A job that created datasets between flushes failed with an error.
- **Cause** (inferred, not traced): rank 0 fills each chunk when it is allocated, and another rank overwrites it after a barrier. Both writes are unsaved and overlap, so the later
  save gives `EIO`, and Open MPI drops the result of `close`. If rank 0 has written every byte and saves last, it wins as a rewriter instead.
- **Why it is open:** only the barrier orders the two writes, and no mount sees it. Failing a `pwrite` would fail two complete rewrites, which make the same calls.
- **Left to try:** let zeros that were written to a hole yield to another machine's bytes, in the other order too. That drops a deliberate later write of zeros.
- **Remedy:** run the ranks on one mount, in a shared directory.
- **Test:** `TestRanksWriteANewFile/ompio/raw+prefill`, expected to fail. Its fill value is 1. With zeros, 59 of 68 runs were wrong, as were 9 of 10 of a chunked HDF5 job:
  by reading, the others merge if rank 0 saves first, because its zeros equal their holes.
