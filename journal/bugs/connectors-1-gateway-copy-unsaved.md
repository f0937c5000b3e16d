# The gateway acknowledged a server-side copy without saving it

- **Found by** an independent model that tested the connectors.
- **Symptom:** after a copy from a share on the local disk, other mounts read zeros behind the completion marker.
- **Cause:** writes relied on Samba's `sync always`, but no `fsync` followed those of that copy.
- **Fix:** a gateway's mount saves each write before it replies.
- **Cost:** pipelined writes of one file no longer share commits. At a load average above 100, one file reached 51 MB/s and four 188. Release 0.4.0 reached 179 and 505 on an idle machine, and was not measured under that load.
- **Test:** `TestGatewaySavesAWriteWithoutFsync`.
