# The cached link count is too high after a failed `link`

- **Found by** an independent model that tested the last fixes before the release.
- **Symptom:** during or after a `link` that fails, `statx` with `AT_STATX_DONT_SYNC` reports 2 links for a file with one name. `stat` and `fstat` are right. A regression since 0.4.0.
- **Cause:** the fix of [transfer-6](transfer-6-link-beside-unlink.md) makes `fillEntryWithAttributes` add 1 in the lookup for a `link`, with an attribute timeout of 0. The flag ignores that timeout.
- **Fix:** the second fix of transfer-6 replaces that addition.
- **Test:** `TestOrderOfChangesAcrossOpens/LinkCountDuringFailingLinks`.
