# connectors-2: an abandoned retry split the mappings of a thread's next open

**Found by:** an independent model that tested clients and connectors.

**Symptom:** After the open of a symbolic link to `/dev/null`, the next `O_RDWR` open shared no mapping, and its `msync` undid
another store.

**Cause:** `ESTALE` sets the kind of node for the repeated walk. That walk left the mount, so nothing cleared it.

**Fix:** The request applies only to the system call that set it. For callers that cannot be inspected, an OPEN is final only if
the request suits its flags.

**Cost:** Up to three more inspections per repeated call.

**Test:** `TestRepeatedOpenThatLeavesTheMountDoesNotAffectTheNextOpen`.
