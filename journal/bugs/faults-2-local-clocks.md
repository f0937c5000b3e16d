# A wrong local clock expired uploads and restored another state (faults-2, faults-3)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** a gateway that was 8 days ahead aborted all uploads. On a machine that was an hour ahead, `restore --at 4s` gave the present state.
- **Cause:** both used the wall clock.
- **Fix:** both use the cluster time. A restore's options carry an age as such.
- **Cost:** none.
- **Test:** `TestGatewayWithAWrongClockExpiresNoUpload`, `TestRestoreIgnoresTheClockOfItsMachine`.
