# A background descendant gets no hand-off (open without fork events)

- **Found by** an independent model that ran real programs.
- **Symptom:** after `system("tool >> table &")` the tool reads the old version, and the writer's close undoes its appends.
- **Cause:** the hand-off follows `PPid`, and the shell in between has exited. Linux does not record an orphan's first parent.
- **Failed attempt:** accepting an orphan that started while a child of the writer ran, in the same cgroups, and in the same process group or a new session. Unrelated jobs meet those conditions, so it was undone ([saves-1](saves-1-unrelated-job-reads-unsaved-bytes.md), [saves-2](saves-2-unrelated-job-discards-unsaved-bytes.md)).
- **Partly fixed:** those appends remain, and the writer's save gives `EIO`. The tool still reads the old version.
- **Fixed for inherited descriptors:** an exiting process closes its descriptors before its children are adopted, so that `FLUSH` records their ancestry (`openfile/orphans.go`). This costs a few reads of `/proc` per such exit.
- **Fixed with fork events:** with `O_CLOEXEC`, as in Python, the exit of the process in between sends the mount no request. So the mount
  opens a dummy perf event on each CPU, and keeps the creator of each process (`procfs/fork_tree.go`). The kernel writes that record before
  the child runs, and a query reads the rings first, so nothing is inferred. After an overflow, only running processes keep their records.
- **Gaps of that fix,** found by an independent model that tested it, and fixed: the records were not consulted if the shell exited during the
  tool's open (forks-1); the bound of 256 generations dropped the nearest ancestors too (forks-2); and a later process with the id of an
  exited opener counted as the writer (forks-4). Without fork events, the last remains for its living descendants.
- **Fallback:** the netlink process connector, which works only in the initial PID, user and network namespaces.
- **Cost:** one thread, and a descriptor and 68 KiB per CPU. The kernel writes 32 bytes for each start and exit of a thread.
- **Remains:** mounts with neither source of fork events or with a boottime offset, forks on a CPU that came online later, and forks
  after a ring has filled, which takes 1,024 threads on one CPU while the mount does not run.
- **Tests:** `TestHandOffToOrphans`. `TestOrphansWithoutForkEvents` is an expected failure.

## Proof of impossibility

This covers a mount that has neither source of fork events: it lacks the privilege for perf events, and it runs before Linux 6.6 or outside the
initial namespaces. `cn_bind` (drivers/connector/connector.c) admits unprivileged listeners to the process connector, which the mount now
uses, but `cn_proc_mcast_ctl` (cn_proc.c) ignores those in other PID or user namespaces.

When the process in between exits, `forget_original_parent` (kernel/exit.c) overwrites `real_parent` of its children. That is the field from which
`task_state` (fs/proc/array.c) prints `PPid`, and no other keeps the creator. That process has no descriptor of the file, so its exit sends no request.
Take two runs. In one, a child of the writer starts the tool and exits. In the other, a sibling of the writer, in the same session, process group and
cgroup, does. The mount gets the same requests and reads the same `/proc`. The first run needs the unsaved bytes, and the second must get the saved
version without an error, so no answer is right for both.

Checked against Linux's source by a second model.
