# The check that status names a half-failed node accepted any problem

- **Found by** a model that read the fault harness.
- **Symptom:** none. The check could pass before status had noticed the fault.
- **Cause:** `checkNamingDelay` passed an empty pattern, so a problem of a cluster that had just started counted if it named the node.
- **Fix:** it requires a problem that reports a faulty link or disk, or a node that does not respond (`partialFaultPattern`).
- **Test:** `TestPartialFaultPatternIgnoresOtherProblems`. The three scenarios in `test/fault` pass, and status names the node after 4 to 8 s. The other
  scenarios were not run with the pattern.
