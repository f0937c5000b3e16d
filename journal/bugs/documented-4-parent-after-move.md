# documented-4: `..` leads to the former parent

**Found by:** an independent model that tested the documented limits.

**Symptom:** After another mount moves a working directory, `../name` opens the wrong file.

**Cause:** The kernel resolves `..` from its own dentries, without a request.

**Fix:** None was tried; the bug is open.

**Cost:** None.

**Test:** An expected failure in `TestKernelIdentity`.
