# An open file outside its client's scope stopped garbage collection

**Found by:** a model's review of the code. It was shown with the fake cluster of package `filedata`, not with a mount.

**Symptom:** The horizon did not advance. By the rule for stuck sessions, that ends the client's session after 10 minutes.

**Cause:** The shard refuses the hold with `EACCES`, and the client kept the epoch pin that the hold should replace.

**Fix:** That refusal releases the pin. The client still repeats the hold, and the fence refuses a commit of collected blocks.

**Cost:** Such a file's replaced version can be collected while it is open.

**Test:** `TestFileOutsideTheScopeDoesNotStopTheHorizon`.

**Not fixed (K38):** the shard cannot tell this hold from one for any other project's file, because it does not record opens. Accepting it would let a scoped client keep other projects' deleted
data from collection and erasure. A read of a collected block fails, and never returns other data.
The expected failure is `TestOpenVersionOutsideTheScopeSurvivesItsReplacement`.
