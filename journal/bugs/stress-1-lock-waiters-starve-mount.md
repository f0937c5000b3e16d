# Lock waiters blocked the holders' `close`

- **Found by** an independent model that tested under load.
- **Symptom.** With 4,500 waiters on one mount, no holder could save or unlock, and unrelated calls took a minute.
- **Cause.** Each waiter kept a long poll in flight, and a connection with 3,584 calls refuses lookups and mutations.
- **Fix.** A client has at most 2,048 such polls. Further waiters take turns, one poll of 1 s at a time.
- **Rejected.** One poll per file and range: an owner that converts its shared lock would queue behind the waiters that it blocks.
- **Cost.** Beyond 2,048 waiters on a mount, the longest wait may not be served first, and a waiter notices a release up to 1 s later per
  2,048.
- **Test.** `TestLockWaitersLeaveCapacityForOtherCalls`
