# The parameters of a presigned URL were ignored (gateways-9)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** a put with a wrong checksum in its query was stored, metadata was dropped, and a copy emptied its destination.
- **Cause:** versitygw reads `x-amz-*` only from headers.
- **Fix:** the backend reads checksums and metadata from the query. All else that has an effect is refused there. The CRC32 of no bytes is ignored,
  because an SDK signs that by default when it lacks the body.
- **Rejected:** copying the parameters into headers. The only hook runs before the signature check, which refuses unsigned headers.
- **Cost:** a presigned copy must have its source in a header.
- **Test:** `TestParametersOfAPresignedURLApplyOrAreRefused`.
