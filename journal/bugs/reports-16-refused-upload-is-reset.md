# A refused S3 upload ended in a connection reset

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** an upload into a full quota reported a broken connection instead of `QuotaExceeded`.
- **Cause:** the library discards 256 KiB of an unread body, and then closes the socket. The reset overtakes the response.
- **Fix:** after a valid signature, the gateway reads the whole body before it sends an error.
- **Rejected:** doing so for every request, with which anonymous clients could occupy all 1,024 request slots.
- **Cost:** the error arrives after the whole put or part. A wrong signature or an unsupported header can still give a reset.
- **Test:** `TestRefusedUploadIsReadToItsEnd`.
