# S3 listings silently omitted files (K84)

- **Symptom:** `sync --delete` took special files, names that are not UTF-8 and paths above 1,024 bytes for deleted. It was a known issue of the README.
- **Cause:** the listing skipped every entry that a get could not serve.
- **Fix:** special files and long paths are listed, and their downloads fail. A name that is not UTF-8 fails the pages that would have it.
- **Rejected:** listing such a name with URL encoding. A client that decodes it with U+FFFD would still delete its local copy.
- **Cost:** a download of a directory with such a file now exits with an error. So does its delete. Removing a special file, as a first version
  did, let every `sync --delete` into the bucket remove its sockets and FIFOs (regateways-6).
- **Test:** `TestListingIsCompleteOrFails`.
