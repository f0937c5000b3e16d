# traces-2: a killed process with an unlinked file did not exit in a metadata outage

- **Found by** an independent model that tested outages.
- **Symptom:** a process had a deleted file open, which another mount appended to or another process reopened. After SIGKILL it stayed
  in FLUSH until the outage ended, in 4 of 8 attempts.
- **Cause:** opening an unlinked or old version records a hold. That call ran with `File.mu` held, which FLUSH needs.
- **Fix** (`openfile/version_opener.go`): an open or a reader's move that needs a hold releases the mutex, opens the version, and starts
  again. The tester's script then passed 8 of 8 attempts.
- **Remains,** by reading and not reproduced: the call still runs under the mutex after eight consecutive changes of the version, and when
  a lock call or a gateway's open replaces an existing working copy.
- **Test:** `TestKillEndsAProcessWithAnUnlinkedFileDuringAnOutage`.

## Release 0.6.0

A lock call and a gateway's open now release the mutex too. No test forces that case, because the outage must begin between two of their calls.
