# Hard links to one file stopped the metadata service

- **Found by** an independent model that tested under load.
- **Symptom.** 20,000 jobs linked and unlinked one reference. Calls failed after 60 s, with over 60 further elections and 4.5 GB per node.
- **Cause.** Each transaction added an intent to the file's record, which every entry rewrote and every lookup decoded. Each reader also
  asked for each decision, and logged its own resolution.
- **Fix.** A coordinator runs 16 such transactions per file and queues the rest. A prepare waits at 256 intents. One reader resolves an
  intent for all.
- **Rejected.** A queue at the file's shard would fill the connections between shards, and its calls would time out after 4 s.
- **Cost.** One read per prepare of a link or unlink. The 80,000 calls then took 52 s and 0.9 GB per node, with 8 further elections, at a
  load average of 200.
- **Tests.** `TestBurstOfLinksLeavesFewIntentsOnTheFile`, `TestReadersShareTheResolutionOfAnIntent`
