# After a reload and a stop, a running job could not open files

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** Every create in the working directory gave `ENOTCONN`, although the job had a log open.
- **Cause:** The newest process stopped admitting opens with its own last handle, while it kept running for its predecessor's.
- **Fix:** Its running predecessors count as a use. A predecessor that has decided to exit accepts no offer, and answers an open with `ESTALE`, so the
  kernel repeats it.
- **Cost:** None.
- **Test:** `TestJobOpensFilesAfterAReloadAndAStop`.
