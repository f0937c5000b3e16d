# Fourteen tests of erasure coding failed on a slow CI machine

- **Found by** CI. `internal/storage/repair` took 304 s there, against 76 s on a quiet machine, and logged TLS handshakes that had timed out.
- **Cause.** `go test` ran 32 packages at once, and this one ran 32 clusters of 12 nodes at once, on the real clock. The race detector scales badly within one process:
  tests that take 2 s alone took 60 s beside the others. So the product's 10 s timeouts expired, and conversions correctly reported that they had not finished.
- **Fix.** The coding tests run on a simulated clock and network (`runCodingCluster`), where a slow machine causes no timeout. Their assertions are unchanged, except that
  `TestReadOfOneGroupReadsOneGroupAndPrefixes` no longer repeats a read that was hedged. `make test-unit` also runs at most one test per core.
- **Measured** on one subset of the package, once each, beside other load:

  | `GOMAXPROCS`, `-parallel` | Wall time | User and system time | Memory |
  | --- | --- | --- | --- |
  | 32, 32 | 27 s | 93 s | 2.3 GB |
  | 4, 4 | 21 s | 66 s | 1.1 GB |
  | 4, 1 | 30 s | 57 s | 0.5 GB |
- **Check.** The package passed with the race detector at a load average of 170, where single tests took up to 126 s.
