# clients4-2: `sendfile` through the descriptor that created a file misses an append (open)

- **Found by:** a model that tested the clients. Release 0.6.0 has it too, and Linux 6.1 does not.
- **Symptom:** A descriptor has created a file with `O_RDWR`, and is otherwise unused. After another mount's saved append, `sendfile`
  returns 0, also 70 s later. The next `pread` returns the bytes.
- **Cause (from reading the code):** `Handle.RegisterReader` excludes the creator, so no reader lease raises the kernel's size.
  Since Linux 6.5, `sendfile` stops at that size without a request.
- **Not attempted:** Registering the creator, which would add a reader lease to each such creation.
- **Test:** `TestReadersOnOtherMounts/SendfileOfCreatorAfterAppend`, an expected failure.
