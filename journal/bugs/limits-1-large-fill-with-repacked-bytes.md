# limits-1: a large save that only filled holes gave `EIO`

- **Found by** an independent model that tested limits.
- **Symptom.** A rank's save of 40,000 interleaved records failed if its base version was 7 modulo 8.
- **Cause.** Such a save repacks other ranks' small extents. The shard required the covered bytes to equal the repacked total after each draft, which has only a part.
- **Fix.** From format 8 a draft fails only above the total. Before that format, the client's [merge by comparison](../disjoint-updates.md) follows the refusal.
- **Cost.** None.
- **Test.** `TestRepackedBytesMaySpanTheCommitsOfASave`.
