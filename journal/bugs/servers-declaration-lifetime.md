# A declaration outlived its wait, and could not be repeated

**Found by:** An independent model that read the code (the first symptom), and a test of servers-1 (the second).

**Symptom:** A node that was once declared lost was omitted from later waits. If all awaited nodes were declared while down and then started empty, the group stayed down, and the command found no wait.

**Cause:** The list of declared replicas was never cleared, and hid them from the next declaration.

**Fix:** The list ends with the wait. A group without a majority accepts the same declaration again.

**Cost:** None.

**Tests:** `TestN6DeclarationDoesNotEndALaterWait`, `TestN6DeclarationOfStoppedNodesCanBeRepeated`.
