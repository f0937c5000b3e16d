# review-5: an unlock did not save its owner's second descriptor

**Found by** an independent model that reviewed the design.

**Symptom.** A process locked through one descriptor and wrote through another. The next holder read the old bytes.

**Cause.** An unlock saved only the handles of its own and of the last lock call.

**Fix.** An unlock saves all that its process has written to the file. A process's `fcntl` lock also moves its other writable
descriptors, and covers their changes. Its read-only descriptors stay: the review's prototype had shown that moving them mixes
versions.

**Cost.** A second `O_RDWR` descriptor of a locking process no longer keeps its version.

**Test.** `TestLockOwners/UnlockSavesTheSecondDescriptor`, `TestLockOwners/ProcessLockCoversTheSecondDescriptor`.
