# The SMB gateway acknowledged a write that it had not saved

- **Found by** an independent model that tested the clients.
- **Symptom:** after smbd was paused for 100 ms, an `fsync` returned 0 without a save. A kill of the mount then lost the write.
- **Cause:** the group commit skipped the next `fsync` of each thread that /proc showed in an `fsync`. That included a thread that was returning from one.
- **Fix:** the group commit is deleted. Nothing in /proc proves that a save is unnecessary.
- **Failed attempt:** an earlier patch ended the exemption at the thread's own next write, but Samba writes and syncs on different threads.
- **Cost:** by the measurements in `../smb-ingest.md`, the upload of one file falls from 179 to 142 MB/s. That was not measured again.
- **Test:** `TestEveryFsyncOnAGatewaySaves`.
