# Two groups of handles on a gateway discard each other's writes (unchanged)

- **Found by** an earlier review of the gateway.
- **Symptom:** after another mount's save, a write through an older SMB handle replaces what newer handles have saved.
- **Cause:** the two groups edit different versions, so they are independent writers, and the last save wins as a whole.
- **Fix:** none. One working copy for both mixed versions (`../smb-gateway.md`), and an error would break the documented result. `vulcan history` has the replaced version.
- **Test:** `TestHandlesOfOneFile/WritersAroundRemoteSave` in `test/gateway` requires this result.
