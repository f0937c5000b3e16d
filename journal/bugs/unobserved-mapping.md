# A mapping that the mount may not see counts from its first access

- **Found by** reading.
- **Symptom.** The mount may not read a process's `/proc/PID/maps`. That process maps a file and touches no page, and another then opens the file
  with `O_RDWR`. The two get separate working copies, so the mapping does not show the other's unsaved writes, and the other's `mmap` gives `ENODEV`.
- **No save is lost silently.** The result is that of a program which calls `mmap` just before its first access. That access sees the other's saved
  writes, and neither save undoes the other (`TestMappingsThatProcDoesNotShow/UntouchedMappingUndoesNoSave`).

## Proof of impossibility

Take two runs. In the first, a process opens the file and maps it, a second process opens it and writes, and the first then touches a page. In the
other, the `mmap` comes just before that access. There the second open must have a working copy of its own: until the access, it is the run of two
rewriters, which must produce whole versions. The mount cannot tell the runs apart. By the sources of Linux 6.1 and 6.12:

1. `fuse_file_mmap` sends no request for a buffered open. `fuse_link_write_file` only changes a list in the kernel, and `file_accessed` does nothing,
   because `fuse_iget` sets `S_NOATIME`.
2. `mmap_region` adds the area to `i_mmap` and raises `i_mmap_writable`, and reads no page. So `mincore`, `cachestat` and `pagemap` show nothing.
3. No call on the file reports those fields. `mapping_deny_writable` is called only by `memfd_add_seals`, for tmpfs and hugetlbfs. `F_SETLEASE` and
   `ETXTBSY` count writable opens, which both runs have.
4. `maps`, `smaps`, `numa_maps` and `map_files` all need `ptrace_may_access` (`proc_mem_open`, `proc_map_files_lookup`), which is the permission that is missing.

So both runs get the same replies. An error at the second open or its write would fail the two rewriters. An error at the access would fail
the second run, which is correct, and also a `read` by a rewriter, because the same permission hides which call has caused a READ.

**Checked** by a second model against `fuse_file_mmap`, `S_NOATIME`, and the callers of `mapping_deny_writable` and `mapping_writably_mapped` in
`fs/fuse` and `mm` of both kernels. The proof holds.
