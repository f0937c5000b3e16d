# A guest's kernel panicked in `execve` (open)

- **Found by** a full run of the suite: one of its 66 guests, with Linux 6.12 under QEMU 7.2, ended before its test had printed anything. The same job then passed three times.
- **Symptom.** "Fatal exception in interrupt" at 2.28 s of guest time, in `kmem_cache_alloc_noprof` below a 9p open. The stack has no FUSE frame.
- **Probable cause,** not confirmed: the emulator. `EFLAGS` was `0x1ddb0282`, which is no valid value, and is the low half of `RAX` with bit 1 set.
- **No fix was tried.** A newer QEMU, or running without `-icount`, may avoid it. `scripts/run-in-guest` prints only the console's last 60 lines, which omitted the first exception.
