# Keeping the kernel's dentries when a lookup fails or a directory moves

## Problem

`fuse_dentry_revalidate` reports a dentry invalid if its LOOKUP returns another node, or any error but `ENOMEM` and `EINTR`. `d_invalidate`
then detaches every mount on and below it, in all mount namespaces. So another user's denied `stat`, a lookup in an outage, a stopping
mount, or another mount's rename made a container's writes succeed into the directory that its volume had covered.

Guests with Linux 6.1 and 6.12 showed the first three. The development machine's 7.3 did not. We first planned to apply the fix only to
older kernels, but the newest published source that we could read has the same condition, so all kernels take one path.

## Options for a failed lookup

| Option | Result |
| --- | --- |
| Always reply `ENOMEM` for a known directory | Keeps the mounts, but every denial gets the wrong errno |
| Wait until the outage ends | Removes `client.timeout`, and does nothing for denials |
| `default_permissions` | A round trip per path component, and nothing for outages |
| Unhash the dentry first, since `d_invalidate` ignores an unhashed one | No FUSE notification does that without detaching |
| **Return the known node, and fail the caller's next request for it** | Chosen. The caller gets the right errno |

The chosen option would leak access wherever no request follows. `canDeferError` therefore excludes:

- Calls that keep a reference or read stored attributes: `O_PATH`, `mount`, `inotify_add_watch`, `statx` with `AT_STATX_DONT_SYNC`, and
  every call that the mount cannot inspect. Only registers decide that, because another thread can overwrite a path.
- A directory that is a mount point in the caller's namespace, or in that of any process of the same user.
- Mounts with `entry_cache`, where the next component may need no request.

Those calls get their own errno if no mount is on or below the name and it is no working directory, and `ENOMEM` otherwise.

A symbolic link hides the end of a walk from the mount. Through one, a denied user got `EISDIR`, or success after `..`, for every cached directory.
So a denial is deferred only for a directory with mounts or working directories.

## Moves

`d_splice_alias` moves a directory's dentry if a LOOKUP returns its node under another name. The mount does that only for directories with
mounts or working directories, which it finds in `/proc` after it has noticed a rename: `__d_unalias` merely tries its locks and gives
`ESTALE`, which renames of unused directories should not risk. If the old name is looked up first, a child process looks up the new one, and the
caller gets a deferred `ESTALE`, after which the kernel repeats its walk.

Moving at the lease recall was rejected. A recall precedes the rename's commit, and an idle job's directories have no lease. Keeping leases
on all working directories would add recalls to every busy run directory.

Wrong guesses:

- Returning the old node to every LOOKUP of the old name near the move. A LOOKUP without a dentry then moved the directory back, and the
  next `ENOENT` detached its mounts, in the second of 20 renames beside 8 threads. Now only a request that arrived before the moving reply
  gets the node. One that may have been sent before the move gets `EINTR`.
- Replying `ESTALE` once for a wrong `..`. The kernel repeats a failed revalidation in the same parent, and that second LOOKUP succeeded,
  because the dentry had moved. `wasAncestor` remembers the former parent.
- Trusting the name in a LOOKUP. On Linux 6.1, one run found the old path 6 times after a rename. There and on 6.12, `fuse_lookup_init` keeps a pointer
  to `d_name`, so a request that is queued during the move arrives with the new name. We took that as the cause, without a trace. `findMoveDuringLookup`
  compares such a request with the caller's path. An uninspected call that may have been changed in that way gets `EINTR`.
- Two exchanged directories wait for each other's names. One now moves to a hidden name first.
- If a rename restores the old name during a move, the child process and a LOOKUP of that name wait for each other for 5 s. Without mounts, the LOOKUP
  now stops waiting after 50 ms. With the same rule for mounts, one mount vanished in about 5,000 renames at 40 to 70 per second, beside 4 readers.
  Without it none did in 4,400. The cause is unknown, so that case keeps the long wait.

## Cost

A successful lookup reads no more of `/proc` than before. The check for `..` now skips directories without known subdirectories, and also
runs for a `stat` of other directories that no LOOKUP precedes. A failed lookup of a known directory, and the first lookup after a remote
rename of one, scan `/proc`. The first lookup after a remote `rmdir` of one makes one more read.

With 2,000 processes and a load average near 180, those scans took 53 to 88 ms of CPU time per renamed directory; 0.5.0 took 0.2 to 0.8 ms.
Working directories are now scanned only after an ACCESS, which each `chdir` sends. A scan of mounts is reused for 1 s, for directories without a
LOOKUP since 2 s before it. A series of 100 renames then took 0.7 ms each, in one run at half that load. A directory in recent use still costs one
`readlink` per process.

## Proof of impossibility

This covers the remaining `ENOMEM` and `EINTR`. A revalidation has three outcomes in `fuse_dentry_revalidate` and `lookup_fast`: it succeeds,
it fails with `ENOMEM` or `EINTR`, or `d_invalidate` runs. After a success, `step_into` crosses a mount point without a request,
`do_o_path` returns a descriptor without one, and `filename_create` gives `EEXIST`. So for those calls no reply both keeps the mounts and
gives the true result.

A second model checked the proof against Linux 6.1 and 6.12. It holds for the calls that it names. It does not cover bind-mounted files,
`entry_cache`, uninspected calls, timeouts of moves or the remaining detachments.

## Later change

Scans of the mounts are no longer reused: a mount through a descriptor sends no LOOKUP, so a reused scan missed it, and a rename
detached it (`MountThroughAnOldDescriptorSurvivesARename`). A mount between the scan and `d_invalidate` is still detached.

## Proof of impossibility for a concurrent mount

This covers a mount that is attached between the scan and `d_invalidate`, during an `O_PATH` open of a denied directory.

1. That open must fail with `EACCES` if nothing is mounted. By the first proof, only a reply that causes `d_invalidate` gives that error.
2. `mount` on `/proc/self/fd/N` reaches the dentry through `nd_jump_link`. FUSE has no `d_weak_revalidate`, and `lock_mount` and `graft_tree` call
   no file system method. So it sends no request, and can run after any scan, and even after the reply.
3. `lock_mount` takes the target's inode lock and `namespace_sem`. A revalidation in `lookup_fast` holds neither, so it does not delay the mount.
4. `d_set_mounted` refuses the mount only once `d_invalidate` has unhashed the dentry. An earlier one succeeds, and `d_invalidate` detaches it.

The runs with and without that mount are the same up to the reply. Only `ENOMEM` for every such denial would keep the mount.

The same holds for every call that `canDeferError` excludes, and for a name that must stay secret: its true error needs `d_invalidate`.

## Concurrent mounts and remote renames

A mount that follows the scan needs a descriptor, or a `mount` call that has already looked up the path. So a renamed directory now also moves if
it has an open file or directory below it, or if a call that keeps a reference has passed through it (`mayGetMounts`).

At first it moved at every rename. With one open file, 40 renames a second and 4 threads in `stat`, 2 of 700 calls then gave `ESTALE`, because the kernel
repeats a walk only once, and calls took up to 2 s. Dropping the dentry only in the repeated walk still gave `ESTALE`, and once `ENOMEM`. A directory
without mounts or working directories then moved at most once a minute, which left a further rename unprotected. Now:

- Its first rename in a minute moves it to its new path. A further one moves it to a hidden name, which needs no search and cannot wait for a restored name.
- The mount knows a call's second walk (`restartedCalls`), and never gives it another `ESTALE` for such a directory. Without that, 1 of 138 opens failed beside 70 exchanges a second.
  Ending that walk at `ENOENT` still gave `ESTALE` on Linux 6.1, because a failed revalidation repeats the LOOKUP. The thread's next identical call sends the same request, so it counts as the second walk.
- If the new name gets another node first, the old one is displaced. A later mount through its descriptor used to be invisible at the new name. Each LOOKUP of
  that name now reads the caller's mount table, and moves the displaced node if it has mounts. That is impossible if the new node has mounts too, and is not done if it is a working directory.

### Renames that reuse names

Three directories, one with a mount, were renamed and exchanged among six names beside three readers. The mount was detached in 3 of 18 runs of 12 s. Traces showed three causes:

- A name had one record of a move, so the next directory that left it, or a second hop of one move, ended the protection of a slow LOOKUP. `departures` now has every key that a directory with mounts has left.
- A move that was restarted from a name returned its node to a LOOKUP that held no dentry, which moved the directory back unnoticed. Such a LOOKUP now gets `EINTR`.
- A reply to a revalidation changes the node's key, but moves nothing. A directory that has recently moved with mounts therefore keeps its node whatever a scan says.

None of 24 runs then detached the mount. About 2% of their calls gave `EINTR` or `ENOMEM`, against about 1% before. A first version counted a running move as a mount at its former name, and two exchanged
directories then refused each other's moves.

The fault is still open. With one metadata node, and four such clusters at once on a busy machine, 2 of 9 later runs detached the mount. Their cause was not traced.

### The cost of scans

A scan took 28 ms with 700 processes at a load average of 80, and one LOOKUP made up to six. Every mount and working directory needs a reference, and the kernel gives
none without a request, so each directory node now records such requests on and below it (`directoryUse`). A node without any needs no scan, and concurrent requests share one.
Calls in 4 s by 4 threads beside about 70 renames a second, on 5 busy cores:

| Calls | 0.5.0 | Before | After |
| --- | --: | --: | --: |
| `stat` | 9,418 | 578 | 6,036 |
| `stat`, beside exchanges | 7,566 | 248 | 6,944 |
| `stat`, with one file kept open | 6,786 | 516 | 6,010 |
| `open` and `close` | 6,280 | 556 | 236 |

Reusing a scan while the mount's own table is unchanged would cover the last row. It was not built, because a descriptor that was opened through `/proc/PID/root` can be
mounted in another namespace.

A scan could also miss a mount during a move: it compares paths, and the kernel changes them at an unknown time after the reply. That is the likely cause of
the mount that vanished above. Now a move records whether it has mounts, and every scan that overlaps it counts them at both paths (`mayHideMounts`).

### Proof of impossibility

This covers a mount that is attached during a LOOKUP of the old name by a call that `canOutlastMove` excludes, or that `canDeferError` refuses.

1. `mkdir`, `rename` and `O_CREAT` hold the parent's `i_rwsem` exclusively during the LOOKUP. A move needs that lock: `lookup_slow` takes it for a
   new name in the same directory, and `__d_unalias` tries it for another. So the dentry cannot move before the reply. An uninspected call may be one of those.
2. The other calls, such as `O_PATH`, can return without a further request, so after a reply with the old node they would succeed on the old name.
3. The true result therefore needs `d_invalidate`, and steps 2 to 4 above apply. The mount replies `EINTR` if its scan finds a mount. To give that to every
   such call would fail `mkdir` of any name that another mount has renamed.

A second model checked the last two proofs against Linux 6.12. They hold, with one qualification. A child process could hold the inode lock that
`do_lock_mount` needs from the scan until `d_invalidate`. That protects only one dentry, so it would take a blocked process for every remembered name below the directory.

So those two proofs are strict only at a bounded cost, and we found no strict one. The error that would replace the race is `ENOMEM` for every denied `O_PATH` open of a directory
with an open file below it, and `EINTR` for `mkdir` of the former name of any such directory. The second breaks a common step: one machine renames `run`, and another, which still reads its log, creates `run` again.

### Proof of impossibility for a second walk and for a LOOKUP that overlaps a move

1. `do_filp_open`, `filename_lookup` and the callers of `retry_estale` repeat a walk once. If the name has been renamed again by then, a reply with the old node followed by `ESTALE` ends the call with that error,
   and `ENOMEM` and `EINTR` end it too. So the true result needs `d_invalidate`.
2. `lookup_fast` finds a dentry without a lock, and can be preempted for any time before it sends its LOOKUP. After a move, a LOOKUP of the old name may therefore belong to the moved dentry or to none, and both
   requests are equal. A reply with the old node makes `d_splice_alias` move the dentry back in the second case. The true result runs `d_invalidate` in the first.
3. No request follows `d_invalidate`, which can be delayed for any time after the reply. A walk that had passed the name before the rename can get its descriptor, and mount on it, in that time.

In each case only an error for the call keeps a mount that follows the scan. The mount gives one if the scan finds a mount. The qualification above applies here too.

Checked against Linux's source by a second model. The steps hold in 6.12, by `retry_estale`, `lookup_fast`, `fuse_dentry_revalidate` and `d_invalidate`. Moving the dentry before
the reply does not help, because it stays hashed. Step 2 holds for a move to another parent under the same name; otherwise the request can have the new name.
Only `/proc/PID/stack`, which needs `CAP_SYS_ADMIN`, tells the two requests apart.
