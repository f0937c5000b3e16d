# `df` during a metadata outage

**Problem.** `df` waited 60 s and gave `EIO`, and so hid the machine's other file systems. Repeating the last `statfs` figures was not
sufficient: `df` first calls `stat` on each mount point, after a non-blocking open if the path is an argument.

| Option | Verdict |
| --- | --- |
| `stat` of the root fails after a few seconds | Rejected: `realpath` and `mkdir -p` call it, and would fail in an outage that they outlast today |
| It returns the last attributes | Rejected: a program that caches a listing by `mtime` would keep an outdated one |
| It returns them with the current time and the link count 1 | Chosen. Such a program lists again, and that call waits or fails |

**Result.** `df` took 7.3 s with two of three metadata nodes down: 4 s in `stat` and 3 s in `statfs`.

**Cost.** One `GetUsage` at the start of a mount. In an outage, the root's reported mode and owner can be outdated. No permission check uses
them, which is why a mount with `kernel_permissions` still waits. So does `df` of a path below the root.

**Test.** `TestFirstDfSucceedsDuringAMetadataOutage`.
