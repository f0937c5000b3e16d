# After an unseal, a repeated `fchmod` gave `ESTALE` again

- **Found by** an independent model that tested the fix of [last-2](last-2-refused-call-admits-next-open.md).
- **Symptom:** `fchmod` or `fchown` of a descriptor from the sealed tree failed at every attempt. `touch` of a bind-mounted file did so before last-2 too.
- **Cause:** a repetition needed the same thread and registers, including unused ones. Only the kernel's repetition has those, and the kernel repeats no
  call on a descriptor.
- **Fix:** `fchmod`, `fchown`, `futimens` and the calls for extended attributes of a descriptor fail once per node. They use no cached entry, and neither
  set nor use the thread's permission to repeat a call by path.
- **Rejected:** comparing only the call's number. A refused `futimens` would admit a `utimensat` of the cached name.
- **Cost:** none. A mount that cannot inspect its caller still refuses every other such call.
- **Test:** `TestSealedTree/DescriptorCallIsRefusedOnceAfterAnUnseal`.
