# A reader that opened a file during its rewrite read zeros

Found by an independent model that tested the mount.

## Symptom

While a process repeated `ftruncate` and `write`, about 1 open in 500 read only NUL bytes.

## Cause

The open moved its node to shorter content than the LOOKUP had reported, and relied on a short read to lower the kernel's size.
`fuse_read_update_size` skips that after any notification. Also, a preview that began during `ftruncate` had the old size and the
truncated bytes.

## Fix

The mount keeps an upper bound of each node's size. If the content is shorter, a child process lowers the size with `statx` before
the open returns. `ftruncate` lowers the preview's size first. An earlier attempt gave `ESTALE` or direct I/O instead, which left
bind-mounted files and `sendfile` unfixed.

## Tests

`TestReadersGetNoPadding`, cases `OpenDuringRewrite` and `ReopenOfShorterVersionLowersTheSize`.
