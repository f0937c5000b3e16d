# displaced-reader: a slow reader gets `ESTALE` instead of the end of file

**Found by** the developer who restored the end of file for slow readers.

**Symptom.** A reader has read all unsaved bytes of a local appender. Another mount's append is saved ahead of them. After 1 s,
the reader's first `read` at its end gives `ESTALE`.

**Probable cause.** `RecordDisplacedRead` cannot distinguish this reader from a follower, which would stall without the error.

**State.** Open. No fix was attempted.

**Expected failure.** `TestDisplacedReaderWithoutUnreadBytesReachesItsEnd`.
