# `mkdir` and `symlink` during an `unseal` give `ESTALE` (final-2, open)

- **Found by** a model's check of a recorded history. 0.6.0 has it too.
- **Symptom.** Such a call by absolute path gave `ESTALE` instead of `EPERM` or success, 69 times in 36 cycles with 8 callers. It had no effect.
- **Probable cause.** The last LOOKUP gets `ESTALE` from the check of the seal, and the kernel does not repeat the walk of those calls after that error.
- **No fix was tried,** and no test shows it, because it needs that race.
