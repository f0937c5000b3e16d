# The leader forgot a reader, so an mtime preceded a read of the old version

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** A job wrote a file, another mount read the old version, and the job removed a sibling and closed. The file kept the time of the write,
  so `make` kept an output of the old bytes. A save that took over 10 s did the same without leases (faults-4).
- **Cause:** Former holders were a part of a key's contention record, which only a mutation's own recall filled. An early recall, an eviction, a
  holder's own mutation and its removal all dropped it. The record of an unleased read expired after 10 s, but an older mtime was dropped only if
  there was a query.
- **Fix:** Every holder that leaves the record of a readable key enters `formerReaders` for at least 10 s. That table is bounded, and an mtime from
  before what it has forgotten is dropped. An mtime that is over 10 s old at its commit is always dropped.
- **Rejected:** Counting the end of a lease as a read: a sibling's prefetched state would then change the order of mtimes. Keeping the key's record
  instead: a scan that evicts keys would make the table unbounded.
- **Cost:** Up to about 20 MB per shard leader. A commit queries a former holder for 10 to 20 s instead of 5 s.
- **Test:** `TestReaderIsQueriedAfterItsLeaseHasEnded`, `TestSlowSaveDropsTentativeMtime`.
