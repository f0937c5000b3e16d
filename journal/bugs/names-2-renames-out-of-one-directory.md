# Thousands of renames of subdirectories out of one directory stopped the metadata service

- **Found by** an independent model that tested the fixes of the namespace.
- **Symptom.** From 16,000 concurrent renames on: no progress, repeated elections, gigabytes of memory and failed calls.
- **Cause.** Each left an intent in the record of the source directory. The bound from stress-3 recognized only links to files.
- **Fix.** The same queue and bound cover every step that changes a directory's link count, and a source on the coordinator's shard.
- **Cost.** A coordinator runs 16 such renames per source directory at a time. At a load average of 300, 20,000 took 48 s and 0.8 GB, with
  no failed call. Only 2,669 ended in the first 30 s; that was not profiled.
- **Test.** `TestBurstOfDirectoryRenamesLeavesFewIntentsOnTheirSource`
