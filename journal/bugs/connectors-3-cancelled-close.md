# A cancelled `Close` made another writer discard confirmed ranges

- **Found by** an independent model that tested the connectors.
- **Symptom:** three files of one Go client wrote one byte each. After the second's context ended during its commit, the third's save left `..C`.
- **Cause:** the abandoned commit took effect but was missing from the client's history of saves, so it counted as another client's.
- **Fix:** the error of such a mutation carries the result of its `Cancel`, and the file's next save waits for it and records the version (`openfile/abandoned_save.go`). This covers a timeout and a truncation too. If the outcome was lost with the session, a save that would discard a confirmed one gives `EIO`; that branch has only a unit test.
- **Test:** `TestCancelledCloseKeepsDisjointWrites` in `test/goapi`.
