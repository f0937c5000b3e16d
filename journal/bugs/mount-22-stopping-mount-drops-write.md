# A stopping mount accepted a write and dropped it

- **Found by** an independent model that tested the mount.
- **Symptom:** after SIGTERM, a job that used relative paths got `EINTR` from `close`, and its file was empty.
- **Cause:** the mount polled for an instant without open files and then closed its client, but kept serving requests.
- **Fix:** one counter has the opens in progress and the handles. Once it reaches 0 in a stopping mount, opens give `ENOTCONN`. The mount then refuses all requests, and waits for those in progress.
- **First attempt:** it then simply exited, and in 5 of 48 runs of the test an open got `EIO` from the kernel. It now aborts its connection first, and 120 runs passed.
- **Rejected:** refusing every open from SIGTERM on. A job that keeps its log open can work on in its working directory.
- **Cost:** two atomic operations per request.
- **Test:** `TestStoppingMountSavesEveryFileThatItOpens`.
