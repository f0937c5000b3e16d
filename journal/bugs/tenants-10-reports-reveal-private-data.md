# `usage` and `du` revealed private names and contents (tenants-10, tenants-15)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `usage --by age --time atime` printed sealed trees inside another user's 0700 directory. `du` gave a smaller deduplicated size beside a
  right guess of an unreadable file.
- **Cause:** the stored report was not filtered, and `du` read block lists without the read permission.
- **Fix:** a stored path is shown only if the user can list every directory in it. An unreadable file counts with its allocated bytes.
- **Cost:** `du` overstates the distinct bytes of unreadable files.
- **Test:** `TestUsage`, `TestDiskUsageConfirmsNoGuessOfAnUnreadableFile`.
