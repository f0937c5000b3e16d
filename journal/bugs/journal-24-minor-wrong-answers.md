# Invalid UTF-8 in JSON, absolute links, and large extended attributes

- **Found by** a model's review of this journal.
- **Fix.** `example_path` in the output of `restore --json` lost invalid UTF-8. It now comes with `example_path_base64`.
- **Remains.** With a memory limit below 1 GiB, a FUSE request is too small for the largest extended attribute, so `setxattr` gives `E2BIG`:
  above about 32 KiB below 512 MiB. Larger buffers would no longer leave room for the 3,072 blocked writes that the manual promises, so this
  is open. An absolute symbolic link has one machine's mount point, which the Go API cannot know; that is documented and unchanged.
- **Test.** `TestJSONOutputHasNoText`; `TestRequestFitsLargestXattr` is expected to fail.
