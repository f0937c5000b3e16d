# Downloads escaped the gateway's request limit (review-6)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** 2,500 slow readers took 5 GiB.
- **Cause:** the library releases its permit before the body is sent.
- **Fix:** a download holds one of 1,024 permits until its body is closed. `partNumber=1` is now also answered as a range with a part count.
- **Cost:** the next download gets `SlowDown`.
- **Test:** `TestDownloadHoldsItsPermitUntilItsBodyEnds`, `TestFirstPartIsTheWholeObject`.
