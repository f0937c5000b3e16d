# A failed lookup leaves a moved working directory under its former parent (final-1, open)

- **Found by** a model tester. 0.6.0 has it too.
- **Symptom.** Another mount moves a working directory from `old` to `new`, while a process on this mount creates files in `old`. A `stat` of the new path gives `ESTALE`, and from then on
  `> ../output` succeeds in `old`: in 12 of 20 rounds, and never without the creates.
- **Cause,** by reading. For a working directory, `findMovedNode` returns the node without `startMove`. The mount records the new key, and the kernel fails to take the former parent's lock.
- **Attempt.** Calling `startMove` there gave no wrong parent in 952 rounds. But with bind mounts and exchanges, it caused 11 failed moves and 6 waits of 5 s in 632 rounds, against none in 1,049.
  It was not kept, because that cost was not understood before the release.
- **Test.** None: the symptom needs a race for the kernel's lock.
