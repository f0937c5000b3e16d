# A guest's kernel panicked in `execve`

- **Found by** a full run of the suite: one of its 66 guests, with Linux 6.12 under QEMU 7.2, ended before its test had printed anything. The same job then passed three times.
- **Symptom.** "Fatal exception in interrupt" at 2.28 s of guest time, in `kmem_cache_alloc_noprof` below a 9p open. The stack has no FUSE frame.
  `EFLAGS` was `0x1ddb0282`, which is no valid value, and is the low half of `RDI` with bit 1 set.
- **Cause.** A bug of QEMU 7.2, up to 7.2.22. QEMU computes the flags lazily, from the kind of the last operation (`cc_op`) and its operands. It translates
  `cmpxchg16b` without first storing `cc_op`, so the helper uses the value from the start of the translation block. After an interrupt, that value says that the operand
  `cc_src` is the flags themselves. The fast path of the slab allocator runs `add %rdi,%rax` shortly before `cmpxchg16b`, so the flags become an object's address.
  `ZF` is right, and the next arithmetic instruction replaces the rest. But a second interrupt before that loads all bits, such as `TF` and `VM`.
  The faulting address was the target of the `jne` after `cmpxchg16b`. QEMU 8.0 rewrote the instruction (commit 5f0dd8cd33).
- **Reproduction,** without Vulcan.
  - In a guest, `pushf; popf; add %rdi,%rax; xor (%rsi),%rbx; cmpxchg16b (%rsi); pushf` with `0x1dd80280` in `RDI` pushes `0x1dd80282`. A real CPU pushes `0x202`.
  - One thread opens and closes 10,000 eventfds in a loop, while a `SCHED_FIFO` thread repeats `nanosleep` for a random 0.5 to 4 µs. Linux 6.12 crashed
    in 6 of 6 runs, each within about 300,000 wakeups. Linux 6.1 survived 1.6 million.
  - Periodic timers without a second thread caused no crash, probably because the kernel sets its timer at least 1 µs ahead.
- **Fix.** The guests' CPU lacks the feature `cx16`, so the kernel uses its fallback. Linux 6.12 then survived 3.1 million wakeups.
  The other instructions whose helpers read the flags store `cc_op` first, except for `cmpxchg8b`, which 64-bit code does not need.
  `scripts/run-in-guest` now also prints each exception of the console. Its last 60 lines had omitted the first one.
- **Rejected.** A newer QEMU, which Debian 12's main archive lacks. A retry, which could hide a crash that Vulcan causes.
- **Cost.** A program that requires x86-64-v2 cannot run in a guest. Debian's programs and Go's default target do not.
- **Test.** None in the suite: the reproduction tests only the emulator.
