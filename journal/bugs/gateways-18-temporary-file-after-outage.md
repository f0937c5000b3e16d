# A put in an outage left its temporary file (gateways-18)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** an empty `.vulcan-copy-*` file stayed for as long as the gateway ran.
- **Cause:** its removal was tried once, and a gateway's session does not end.
- **Fix:** the client repeats the removal in the background until the cluster answers.
- **Cost:** one goroutine per such file during the outage.
- **Test:** `TestTemporaryFileThatIsDiscardedInAnOutageIsRemovedAfterIt`.
