# An unknown S3 operation replaced the object with its XML (gateways-1, review-1)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `UpdateObjectEncryption` returned 200, and the object had the request's body. Unknown calls on buckets returned a listing or succeeded.
- **Cause:** versitygw routes an unknown subresource to the plain put, get or delete, and the gateway had only a list of refused headers.
- **Fix:** it lists the parameters and `x-amz-*` headers that it understands. A change with any other is refused, and so is a read with an unknown
  parameter that has no value.
- **Rejected:** refusing all unknown parameters of reads. Browsers and IGV add some to defeat caches.
- **Cost:** a client that sends a harmless unknown `x-amz-*` header with a change gets `NotImplemented`, which names it.
- **Test:** `TestEveryOperationOfTheSDKIsServedOrRefused`.
