# pipelines-7: the job that filled a preallocated first chunk discarded the others

- **Found by** an independent model that tested pipelines.
- **Symptom.** Each job ran `fallocate` and `dd` for its own range. All exited with 0, and the file had only chunk 0.
- **Cause.** A base that was one hole counted as nonempty, so its fill was a complete overwrite, which always won.
- **Fix.** Only a base with allocated bytes can be overwritten. An overwriter also [merges](../disjoint-updates.md) if it is disjoint, which covers a requeued job of chunk 0.
- **Cost.** As in [pipelines-5](pipelines-5-header-update-discards-fills.md).
- **Tests.** `TestContract/*/FillOfAWholeHoleIsNoRewrite` and `RandomDisjointWritersMerge`.
