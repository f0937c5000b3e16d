# pipelines-5: a header update discarded another mount's chunks

- **Found by** an independent model that tested pipelines.
- **Symptom.** A coordinator synced a header into a new file. Another mount wrote a chunk twice. The update of the header then shrank the file to that header.
- **Cause.** `mayReplaceNewest` accepted a writer that had covered its own version, as soon as one missed save was no fill.
- **Fix.** From format 8 such a save must also cover the newest version. Otherwise it [merges by comparison](../disjoint-updates.md), as this one does, or fails.
- **Rejected.** Letting it win after a missed truncation to 0. A requeued worker with `O_TRUNC` would then lose its chunk in the same way.
- **Cost.** A writer that opened a file without data, without `O_TRUNC`, gets `EIO` after another machine's longer rewrite.
- **Tests.** `TestContract/*/HeaderUpdateKeepsRepeatedFills`, `TestSaveAfterAMissedVersion`.
