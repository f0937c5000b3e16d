# A migration gave files the bytes of a deleted file (gateways-5)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `put --archive --verify` exited with 0, and new hard-linked files had another user's private bytes.
- **Cause:** the table of links had only the device and inode number, which ext4 reuses, and further names were not verified.
- **Fix:** its key also has the birth time, mode, owner, size and mtime. `--verify` compares every name with its source.
- **Cost:** `--verify` reads a file once per name.
- **Test:** `TestMigration/ReusedInodeNumber`.
