# The S3 gateway

versitygw 1.12.0 has the protocol: signatures, signed chunks, presigned URLs. It links 74 modules, so the gateway is a module of its own.
The alternatives were two small fakes of S3, one without signatures, and MinIO's server, which is AGPL.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where a put is staged | `BUCKET/.vulcan-s3/UID`, as first designed, or the nearest existing directory of the key | The second. The first must imitate the destination's group, default ACL and project, needs a directory that the user may be unable to create, and needs its own cleanup after a crash. The second inherits all three, and the cluster already removes `.vulcan-copy-*` names with their session. The cost is that mounts see that name during the put |
| Who creates `.vulcan-s3` | The user, everyone (mode 1777), or root | Root, after a temporary file has proved the user's write permission at the key. A user may have none at the top of the bucket, and mode 1777 would let every reader spend the quota. Root binds the directory before it checks it, because the bucket's owner can replace the name |
| How a completion claims an upload | Rename its directory, a lock, or numbered claims | Numbered claims. A retry cannot tell a crashed claimant from a slow one, and a rename does not stop a request that has resolved the directory already. A lock makes the retry wait for the session timeout. With claims, one rename of the joined file decides between publication and withdrawal |
| Completion without reads | G6 for every copy, or for `File.CopyRange` only | The second. Restores read versions from history, where G6 is false, and `clone` relies on the stamp to date its blocks for erasure coding. The save still checks the three copies in the nodes' indexes. For 42 MB the storage nodes read 127 MB before. Parts that are already erasure-coded are still stamped |
| Listing | The library's `Walk`, or a walk of our own | Our own, which fails at an unreadable directory, because `sync --delete` takes an omitted key for a deleted one. It also reads the ETags of a page in parallel |
| Derived ETags | Inode and version, or also the mtime | Also the mtime, because the restore of a backup reuses both numbers. `touch` therefore changes such an ETag |
| An empty key file | An error, or no keys | No keys. Otherwise a reload could not revoke the last one |

## What went wrong

- The library does not verify a checksum that is in a header, only one in a trailer. It also drops requests for encryption, tags and ACLs
  silently. The backend verifies the former and refuses the latter, in headers, queries and forms.
- Its `HashReader` turns `io.ErrUnexpectedEOF` into `io.EOF`, so it cannot wrap a body that has no expected digest. Its hash for "no
  checksum" reports zero bytes written, which failed every part without one.
- It reports a wrong digest together with the last bytes, and `io.ReadFull` drops such an error when the buffer is full.
- Its strings point into reused buffers, and the client's caches keep names.
- The mark of an implicit directory was first a field of the record. A put of `a/b` could then overwrite the record of a concurrent put of `a/`.

## Faults

boto3 1.43 over TLS, with a scoped certificate, made 1,560 successful puts, gets and deletes on 18 keys, while two storage nodes, each metadata
node and three times the gateway were killed. 18 further requests lost their connection. Every get, and each file at the end, had the last
acknowledged contents or those of a later failed request. The 8 temporary files of the killed gateways were gone a minute later.
[s3-tests.md](s3-tests.md) has the results of Ceph's suite.

## Speed

The target was 80% of the Go API's rate. `TMPDIR=/dev/shm go test -C s3 -run '^$' -bench . -benchtime 1x ./test` moves 1 GiB over plain HTTP, with unsigned
payloads. These are the medians and ranges of three alternating runs on an idle AMD EPYC machine with 32 cores, in MB/s.

| Transfer | First version | With both changes | Share of the Go API |
| --- | --: | --: | --: |
| Go API, write | 1,048 (309 to 1,482) | 1,472 (1,470 to 1,487) | |
| One put | 414 (398 to 423) | 569 (563 to 575) | 39% |
| Parts of 8 MiB on 10 connections | 1,209 (1,178 to 1,268) | 1,390 (1,366 to 1,409) | 94% |
| Go API, read | 2,218 (2,128 to 2,303) | 3,353 (3,145 to 3,404) | |
| One get | 1,745 (1,738 to 1,801) | 1,735 (1,731 to 1,815) | 52% |
| Ranges of 8 MiB on 10 connections | 2,541 (2,434 to 2,541) | 3,463 (3,454 to 3,509) | 103% |

The two changes overlap the reading, hashing and writing of a stream, and open the parts of a completion in parallel. Only the first affects a single put.
The parts have both, and were not measured with each alone. The Go API's code was the same in both columns, and its difference is unexplained, so the ranged
gets show no gain of their own.

A single put cannot reach the target: its ETag is the MD5 of the body, and MD5 is sequential. The overlap gained nothing for a single get, so the limit
there is the one connection or its reader, and not the reads from the cluster. That was not profiled.
