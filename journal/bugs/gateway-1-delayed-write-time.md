# gateway-1: Samba overwrote an instrument's mtime

**Found by:** an intermittent failure of a gateway test.

**Symptom:** `TestRunDirectoryIsCompleteAtItsMarker` failed once at a load average of 330: the file with two connections had a
current mtime. With random pauses before its checks it failed repeatedly.

**Cause:** The first guess was a late commit or a stale `stat`. But both mounts agreed, and the time was about 2 s after the first
write: smbd's delayed update in the second connection's process.

**Fix:** The packaged share sets `smbd:writetimeupdatedelay = 0`. The older test is unchanged.

**Cost:** None.

**Test:** `TestMtimeThatIsSetAfterAnotherConnectionsWriteStays`.
