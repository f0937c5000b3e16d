# `truncate` by path between disjoint writers lost a closed range

- **Found by** an independent model that reviewed the design.
- **Symptom:** two writers set the size to 8 and wrote 4 bytes each. The file was `AAAA` and four zero bytes.
- **Cause:** the truncation bypassed the client's history of saves, so it counted as another client's save.
- **Fix:** `File.Truncate` commits under `saveMu` and enters that history, for mounts and the Go API. A truncation also conflicted with bytes that a writer added after it; footprints now record when each end was written.
- **Rejected:** a temporary handle. Its save would replace a version that another mount had saved meanwhile, where the shard's truncation edits the newest.
- **Test:** `TestSaveOrder/TruncateByPathKeepsDisjointWrites`, `TestRow3TruncationSparesLaterWrites`.
