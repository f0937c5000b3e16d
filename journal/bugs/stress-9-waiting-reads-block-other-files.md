# Waiting reads blocked the other files of a mount with a memory limit

- **Found by** an independent model that tested limits under load.
- **Symptom:** with 1,100 reads waiting for storage nodes, a cached file could not be read, and a closed file's lock stayed.
- **Cause:** the kernel's limit of 1,024 background requests bounded the reply buffers. It also queues every read-ahead and RELEASE.
- **Fix:** the mount bounds those buffers itself, and refuses further read-ahead once none has ended for a second. The kernel then reads single pages synchronously. Its own limit now covers only the goroutines.
- **Still open:** single pages cannot be refused, so 12,288 waiting reads of them still fill that limit at 1 GiB, as 65,535 do without a memory limit.
- **Cost:** refused ranges are read one page at a time.
- **Test:** `TestWaitingReadAheadDelaysNoOtherFile`, `TestStalledReadAheadIsRefusedButItsRepetitionIsNot`. `TestThousandsOfWaitingPageReadsDelayNoOtherFile` is expected to fail.

## Proof of impossibility

This holds only with `FUSE_ASYNC_READ`. Without that flag, `fuse_send_readpages` uses `fuse_simple_request`, which no queue limits, but the reader
then waits for each read-ahead request. That cost has not been measured, so the bug is not proved unfixable.

`fuse_send_readpages` and the RELEASE of a closed file use `fuse_simple_background`. `flush_bg_queue` passes those on in one order, and only while
fewer than `max_background` are active, which has 16 bits in INIT. A waiting READ leaves that count only by its reply. During an outage that reply
can only be an error, and a READ of one page from read-ahead equals that from `fuse_read_folio`, whose error `filemap_fault` turns into `SIGBUS`.

Checked against Linux's source by a second model.
