# The baseline

The tag `baseline` is commit 2bc42754d01feeafefc36f0b05d4bbcee7411224, shortly after the wave first ran end to
end. It has two known wrong answers in renames ([fault-testing.md](fault-testing.md)).

It was measured in turn with commit 96231db and the peers, on the machine and with the commands of
[docs/performance.md](../docs/performance.md), all with the later commit's benchmark binary. No job failed.

| Wave | Thousand jobs per hour, runs 1 to 3 | p50, s | p99, s |
| --- | --- | --- | --- |
| Baseline | 494, 464, 426 | 0.87, 0.79, 0.82 | 1.6, 2.3, 3.1 |
| 96231db | 488, 482, 569 | 0.72, 0.80, 0.76 | 2.7, 2.0, 1.4 |
| CephFS | 140, 143, 139 | 2.65, 2.69, 2.72 | 9.0, 8.5, 9.3 |
| MooseFS, changelog synced | 125, 123, 133 | 3.57, 3.62, 3.34 | 5.6, 4.9, 4.8 |
| MooseFS, changelog not synced | 393, 384, 431 | 1.08, 1.11, 0.96 | 2.3, 2.1, 2.1 |

**The speed work between the two commits does not show in the wave's rate.** The medians are 464 and 488, and 488 lies
inside the baseline's range. The lead over the peers comes from the architecture that the baseline already had. The gains
that other entries report for single changes were measured separately, and must not be added up.

The one virtual disk probably hides them: it takes three copies of every write, and its speed was unsteady. The baseline's
own 8-stream write rate was 806, 140 and 119 MB/s in the three runs. That explanation was not tested.

| `ops --scale 0.25`, median (range) | Unit | Baseline | 96231db |
| --- | --- | --: | --: |
| `create` | calls/s | 4,755 (4,548-4,921) | 4,870 (4,870-4,969) |
| `create_shared_directory` | calls/s | 2,248 (2,155-2,558) | 2,374 (1,596-2,568) |
| `stat` | calls/s | 29,849 (22,800-30,271) | 29,747 (25,607-30,026) |
| `stat_absent` | calls/s | 30,787 (25,843-31,175) | 31,617 (30,612-33,100) |
| `open` | calls/s | 24,341 (23,558-26,817) | 26,372 (25,738-28,324) |
| `open_read` | calls/s | 15,859 (14,974-15,926) | 16,673 (16,589-16,868) |
| `readdir` | directories/s | 6,972 (6,598-7,542) | 6,306 (6,092-7,196) |
| `ls_l` | directories/s | 907 (851-936) | 948 (898-973) |
| `rename` | calls/s | 8,976 (7,418-8,995) | 9,694 (9,178-9,843) |
| `rename_across_directories` | calls/s | 1,334 (991-1,422) | 1,639 (1,458-1,652) |
| `mkdir` | calls/s | 10,607 (8,451-10,614) | 10,639 (9,898-10,919) |
| `rmdir` | calls/s | 9,415 (8,010-9,837) | 9,426 (8,874-9,982) |
| `unlink` | calls/s | 7,983 (6,512-8,005) | 7,415 (7,246-7,812) |
| `rm_rf` | directories/s | 367 (333-382) | 336 (329-370) |
| `write_1m_one_stream` | MB/s | 176 (157-811) | 270 (163-587) |
| `read_1m_one_stream` | MB/s | 919 (790-977) | 960 (863-964) |
| `write_1m` | MB/s | 140 (119-806) | 593 (149-641) |
| `read_1m` | MB/s | 1,614 (1,579-2,283) | 3,272 (2,933-3,370) |
| `random_read_64k` | MB/s | 66 (40-423) | 507 (500-559) |
| `random_mmap_64k` | MB/s | 166 (100-331) | 397 (361-398) |
| `random_write_1m` | MB/s | 392 (137-697) | 508 (126-532) |
| `write_4k` | MB/s | 216 (104-225) | 232 (114-236) |
| `read_4k` | MB/s | 1,258 (1,111-1,312) | 1,431 (1,395-1,716) |
| `random_read_4k` | MB/s | 54 (47-59) | 72 (67-74) |
| `random_write_4k` | MB/s | 133 (87-158) | 155 (78-165) |

## The release candidate, on a contended host

Two more alternating series compared the baseline with 0fbda19 and 5c4ac4c, which have the same Go code. The host was oversubscribed, so
each run is given with the seconds for which its virtual CPUs waited for the host. Three runs hit their time limit of 60 or 70 s.

| | Thousand jobs per hour (wait, s) |
| --- | --- |
| Baseline | 339 (5), 515 (18), 174 (513); timed out (1,104), 362 (33), 236 (390) |
| Release candidate | 498 (3), timed out (890), 473 (2); 243 and timed out in the clean-up (789), 438 (25), 334 (231) |

The two undisturbed runs agree with the published 488. In the runs with waits under 40 s, the host measured 353 to 367 CPU seconds for
the candidate and 422 to 581 for the baseline, set-up included.
