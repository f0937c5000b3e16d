# The check of release 0.6.1

## Reproductions of earlier bugs

A model reran the testers' scripts, which are outside this repository, against commit 40127d9b. The load average was 160 to 2,000 on 32 cores.
It found no regression.

| Scripts | Run | Pass | Not run |
| --- | --: | --: | --- |
| Bugs of 0.6.0 | 112 | 102 | Four take over 10 minutes: `slow_restore_never_completes`, `slow_uploads_expire_mount_session` and both `long_seal_expires_mount_session`. `lookup_zeroes_sibling_page` needs a guest |
| Bugs of 0.4.0 | 155 | 144 | The 11 stress cases, for lack of time |
| Other cases | 63 | 57 | For lack of time: 21 of clusters, 9 of the data path, 8 of operations, 6 of scale, 3 of mappings and 3 of NFS |

| Did not pass | Reason |
| --- | --- |
| `staging_directory_escapes_quota`, `capped_user_blocks_renames`, `capped_user_blocks_reload`, `capped_mapping_delays_kill`, `s3_upload_under_byte_cap`, `snapshot_mount_reveals_top_attributes`, `fsck_rereads_every_version` | Known issues at that commit: gateways-12, tenants-9, history-7, history-3, reports-10, tenants-16 and limits-11 |
| `documented_faults`, `unchanged_file_reads_as_deleted` | Known issues: documented-3, documented-5 and realuse-6 |
| `recursive_delete_follows_link`, `move_onto_itself_deletes_file` | By design: the gateway refuses the listing of a link, and nested buckets |
| `delayed_delete_damages_push` | By design: the push [waits for up to 20 minutes](bugs/snapshots-16-late-delete.md), and the script for 3. So its last check did not run |
| `mapped_page_undoes_disjoint_write` | By design: the save gives `EIO`. On 0.6.0 it undid the other write |
| `draft_hides_discarded_save`, `review_cases`, `smb_writable_handle_changes_version` | They get `EIO`, as recorded for 0.6.0. That ends `review_cases` before its later checks |
| `failed_put_unlinks_other_writer`, `killed_with_watchdog`, `failed_restart_uncovers`, `entry_cache_ignores_acl` | Their set-up assumes 0.4.0, as recorded for 0.6.0 |
| `restore_freezes_retention_clock` | It fails as recorded for 0.5.0 and 0.6.0, probably because a restored backup keeps its blocks |
| `hdf5_swmr`, three of the ten `suite_cases` | Not promised: SWMR between mounts, `ETXTBSY`, `F_SETLEASE` and the order of `F_GETLK` |
| `smb_marker_before_close` | It ran without a gateway mount or `sync always`, and fails on 0.6.0 too |
| `smb_torture`, `clock_ahead_certificate`, `clock_ahead_history_loss` | No result: `smbtorture` was not installed, and the runner omitted an argument of the other two |

Three scripts that count as passes exceeded their time limits in a first run:

| Script | First run | Later runs |
| --- | --- | --- |
| `killed_job_with_many_files_exits_late` | At a load average above 1,000, the exit took 76 s. One of 1,900 sampled files lacked its record, and the log had saves past the kill's deadline | It passed |
| `starved_storage_machines_stall_saves` | At a load average above 1,300, the longest save took 7.2 s | It passed twice |
| `whole_versions_matrix` | 11 groups of cells exceeded 110 s at a load average of 400. 0.6.0 took 102 s | It passed in 71 s, with a limit of 400 s |

## After the last fixes

These ran on a22e7add, beside the whole test suite. The only later change of the product refuses a reload after a restore.

**Reproductions.** 248 of 266 scripts for the bugs of 0.4.0 and 0.6.0 passed. The stress cases, the five long ones, the guest's and the other cases were not run again.
Of the 18 that did not pass, 16 are in the table above, with the same verdict; `capped_user_blocks_renames`, `capped_user_blocks_reload`, `snapshot_mount_reveals_top_attributes` and
`fsck_rereads_every_version` now pass. `old_backup_command_during_growth` lacked its binary of 0.5.0. `sqlite_wal_read_only_user_is_stale` exceeded its limit of 50 s once,
and then passed three times in 43 to 44 s. It takes 44 s on 0.6.0 too.

**Rolling upgrades** from 5b6af1da and 360a2caf, each with and without faults, had no violation and no failed call in 16,168 recorded calls. They include coded data, reloads, snapshots,
mirrors and restores of the earlier release's backups.

**Recorded histories.** A model that wrote none of the code checked four loads under faults:

| Load | Calls | Clients | Entries in the log of faults | Violations |
| --- | --: | --: | --: | --- |
| Starved servers, with coding, splits, reloads, caps and memory limits | 316,200 | 279 | 144 | None |
| Sessions that expire during saves, with snapshots | 143,037 | 33 | 39 | None |
| POSIX programs, seals and restores, with losses of the majority | 130,488 | 28 | 56 | One error without effect: [final-2](bugs/final-2-create-during-unseal.md) |
| One fault at a time, with a limit of 10 s per call | 124,424 | 11 | 8 | None |

They had no power loss or disk corruption.

## Edits to existing tests

A model that wrote none of them read each changed line of an existing test from 5b6af1da to 40127d9b.

| Edit | Result |
| --- | --- |
| Two tests of the check of copies moved from the call of a save to `IsStored` | Less strict. `copy_confirmation_test.go` has them for `ConfirmCopies` again |
| Six conflicts of `PartialUpdateNeverUndoesAnotherMachine` now merge, as do the former inputs of `OverwriterIsNeverRefused` | Other cases assert their exact bytes |
| `StoreOfUnchangedValuesMixesNoVersions` and `MappedRewriteStaysWholeAfterAnotherOpenCloses` | They changed from success to `EIO`, and check history too. The changelog lists that error |
| A stamp of a coded block succeeds with ten fragments, and a lagging session no longer expires | Intended. The replacements assert both sides of each rule |
| The others | As strict or stricter |
