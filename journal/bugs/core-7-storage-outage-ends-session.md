# A long storage outage ended the session of a connected mount

- **Found by** an independent model that tested the core.
- **Symptom:** after about 18 minutes with one waiting upload, an unrelated job's lock went to another mount, and its `close` gave `EIO`.
- **Cause:** all attempts of a put or stamp used one epoch pin, and a session ends if it holds the horizon back for long.
- **Fix:** each attempt pins the latest epoch.
- **Cost:** none.
- **Test:** `TestWaitForStorageNodesDoesNotStopTheHorizon`.
