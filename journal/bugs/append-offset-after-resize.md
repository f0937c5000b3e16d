# An appender's offset counts from an outdated size (open)

- **Found by** the differential profile `Resizes`, which now calls `SEEK_END` before it compares offsets.
- **Symptom.** After another writer has changed the size, `SEEK_CUR` after an append gives the old size plus the appended bytes.
  A `read` starts there too. The content of the file is right.
- **Cause.** `generic_write_checks` takes the offset from the kernel's size before it sends the WRITE, whose reply has only a count.
- **Left to try.** Give the appenders' inodes the size after each resize of their mount. Another mount's change is not known in time.
