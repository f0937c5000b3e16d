# The failure of one storage node made a mount exceed its memory limit (history4-1)

- **Found by** a model tester. 0.6.0 has it too.
- **Symptom.** 32 jobs had written 48 MiB each on a mount with a limit of 512 MiB. One of five storage nodes was killed or paused, and the jobs closed or copied their files.
  The kernel killed the mount within 2 s, and most outputs were empty.
- **Cause.** Each save checks the copies of its earlier uploads, and replaces those of a failed node. The bound of 64 MiB on the blocks that it reads for this applied
  to one check, not to the client. The same read and put in `Stamp` had no bound in bytes.
- **Fix.** Both use `copyBuffers` (`blockclient/block_copy.go`), a semaphore of the client with 1/16 of the Go runtime's limit and at most 64 MiB. A plain semaphore would cause two other faults:
  - In an outage, each batch of the queue would add a timeout. So a copy fails without an attempt if it has waited for a whole timeout behind a put that has timed out.
    One that has waited less makes its own attempt, so it can take up to twice `client.timeout`. Failing it at once would lose a save that might succeed.
  - Blocks whose nodes are all down would hold the memory for a whole timeout. So a copy without a known holder first reads the block's first group.
- **Result.** The mount's peak was 358 MiB after a kill, 363 MiB after a pause and 379 MiB with `cp`, against about 355 MiB before the fault. All 32 files were complete.
- **Tests.** `TestConcurrentChecksShareTheMemoryOfRestorations`, `TestQueuedCopiesShareOneTimeout`, `TestUnavailableBlocksDelayNoOtherCopy`.
