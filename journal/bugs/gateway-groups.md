# Two groups of handles on a gateway discard each other's writes

- **Found by** an earlier review of the gateway.
- **Symptom:** after another mount's save, a write through an older SMB handle replaces what newer handles have saved.
- **Cause:** the two groups edit different versions, so they are independent writers, and the last save wins as a whole.
- **Fix:** such a write merges or gives `EIO` ([last-1](last-1-gateway-lock-leaves-writer-behind.md)). One working copy for both mixed versions (`../smb-gateway.md`).
- **Test:** `TestHandlesOfOneFile/WritersAroundRemoteSave` and `OutdatedOverwriteFails` in `test/gateway`.
