# Clients repeated an extension when a leader stopped renewing long leases

- **Found by** the metrics of a wave at full size.
- **Symptom:** Before a planned transfer, a node served more extensions than 2,540 mounts need for short leases.
- **Cause:** A reply with only a short duration left the long lease's expiry and extension time unchanged, so each further use sent another call, for about 0.4 s.
- **Fix:** Such a reply postpones the extension until a short lease would outlast the long one.
- **Test:** `TestLongLeaseThatIsNotRenewedCausesFewExtensions`: at most 2 calls, and 88 before the fix.
