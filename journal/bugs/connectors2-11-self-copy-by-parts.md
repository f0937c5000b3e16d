# A copy by parts onto itself separated an S3 object from its hard links

- **Found by** an independent model that tested the fixes of the gateway.
- **Symptom:** `aws s3 cp --metadata-directive REPLACE` of a key onto itself made a new file from 8 MiB.
- **Cause:** only `CopyObject` recognized a copy onto itself.
- **Fix:** each such part records its source's version and offset. If the parts are that whole version in order, and the key still has it, the completion
  changes only the record, and then removes the joined file. Older gateways ignore the field, and rename as before.
- **Cost:** an abort that races with such a completion can succeed although the metadata has changed.
- **Test:** `TestCopyByPartsOntoItselfKeepsTheFile`.
