# `rclone move` onto a symbolic link to its source deleted the file (partly fixed)

- **Found by** an independent model that tested the fix of [gateways-2](gateways-2-two-keys-of-one-file.md).
- **Symptom:** `result` is a link to `work`. `rclone moveto work result` exits with 0, and the link dangles.
- **Cause:** both keys have the same headers, so rclone sends no copy, and deletes the source. A file does not know the links to it.
- **Fix:** for a minute, the gateway remembers the keys whose headers an access key has read without a download. It refuses that user's delete of a
  file's only name while another such key still reaches the file. It was [narrowed](link-guard-refused-plain-deletes.md) later.
- **Open:** a move of a directory that decides from listings alone, as with `--size-only`, and a HEAD and a DELETE that reach different gateways.
  With `--checksum`, 5 of 45 moves of a directory also succeeded, probably because rclone cancels one HEAD when the other has no MD5.
- **Rejected:** remembering listed links too: `aws s3 rm --recursive` lists a link and its target, and deletes them in any order. Other headers for a
  link: rclone would need another `Last-Modified` too, and downloads would lose their checksums and times.
- **Cost:** a program that sends a HEAD for a link and its target, as `ls -l` does on an S3 mount, must delete that link before its target, or wait for a minute.
  The table has at most 131,072 entries.
- **Test:** `TestDeleteIsRefusedAfterAHeadOfALinkToItsFile`, and `TestMoveOntoALinkToItsSourceKeepsTheFile`, whose last step is the expected failure.
