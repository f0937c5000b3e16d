# The baseline

The tag `baseline` is commit 2bc42754d01feeafefc36f0b05d4bbcee7411224, shortly after the wave first ran end to
end. It has two known wrong answers in renames ([fault-testing.md](fault-testing.md)).

A gain counts as shown only if the ranges of the three runs do not overlap. "Wait" is the time for which the guest's 32 virtual CPUs
together waited for the host during a run. No run was discarded.

## Commit 6412386, the baseline and the peers

Three rounds, on the machine and with the commands of [docs/performance.md](../docs/performance.md), all with the later commit's benchmark
binary. No job failed and no answer was wrong. A round had two halves of about 3 minutes, and the wait is known only per half:
135, 17 and 357 s for the baseline with CephFS, and 13, 169 and 317 s for 6412386 with both MooseFS modes. **Four of the six halves were
disturbed**, so each system has one undisturbed run: the second for the baseline and CephFS, and the first for the others.

| Wave, rounds 1 to 3 | Thousand jobs per hour | p50, s | p99, s |
| --- | --- | --- | --- |
| Baseline | 374; 533; 307 | 1.07; 0.80; 1.22 | 2.9; 1.6; 3.2 |
| 6412386 | 541; 522; 400 | 0.66; 0.70; 0.79 | 2.2; 2.0; 2.5 |
| CephFS | 143; 131; 112 | 2.56; 2.80; 2.85 | 8.7; 8.7; 12.2 |
| MooseFS, changelog synced | 126; 96; 109 | 3.51; 4.62; 4.03 | 5.0; 6.5; 5.8 |
| MooseFS, changelog not synced | 410; 406; 287 | 1.02; 1.02; 1.49 | 2.0; 2.5; 2.9 |

**A gain in the wave's rate over the baseline is not shown.** The medians differ by 40%, but the undisturbed runs gave 533 and 541.

| `ops --scale 0.25`, rounds 1 to 3 | Baseline | 6412386 | Ratio of the medians | CephFS | MooseFS, synced | MooseFS, not synced |
| --- | --: | --: | --- | --: | --: | --: |
| `create` | 4,128; 4,561; 4,075 | 4,747; 4,951; 5,029 | 1.20, shown | 1,805; 1,820; 1,660 | 571; 571; 510 | 2,931; 3,151; 2,693 |
| `create_shared_directory` | 1,901; 2,412; 2,132 | 3,071; 2,928; 2,812 | 1.37, shown | 649; 690; 462 | 569; 553; 535 | 3,090; 3,168; 2,764 |
| `stat` | 19,268; 29,528; 23,951 | 30,587; 33,038; 30,157 | 1.28, shown | 1,979; 2,181; 2,072 | 16,527; 11,293; 12,672 | 15,311; 15,899; 13,722 |
| `stat_absent` | 19,463; 29,799; 24,989 | 36,095; 34,845; 37,538 | 1.44, shown | 17,876; 21,175; 9,266 | 18,172; 11,282; 12,614 | 16,465; 16,239; 13,893 |
| `open` | 19,034; 23,205; 21,447 | 27,262; 30,417; 28,003 | 1.31, shown | 14,056; 13,943; 11,713 | 3,162; 3,169; 2,882 | 13,188; 13,038; 12,612 |
| `open_read` | 10,825; 15,601; 13,262 | 17,437; 19,146; 17,844 | 1.35, shown | 8,696; 8,844; 8,624 | 2,982; 3,030; 2,770 | 9,789; 9,203; 8,852 |
| `readdir` | 6,692; 5,094; 3,246 | 9,468; 9,835; 8,159 | 1.86, shown | 1,767; 2,986; 2,563 | 5,486; 5,798; 5,976 | 6,186; 6,991; 5,571 |
| `ls_l` | 604; 913; 790 | 1,000; 1,032; 956 | 1.27, shown | 813; 842; 832 | 494; 436; 395 | 461; 478; 432 |
| `rename` | 6,494; 8,915; 6,633 | 10,962; 11,230; 10,026 | 1.65, shown | 1,307; 1,372; 1,265 | 2,966; 2,814; 2,546 | 7,343; 7,270; 6,529 |
| `rename_across_directories` | 1,212; 1,463; 1,362 | 2,849; 2,860; 2,220 | 2.09, shown | 769; 787; 801 | 2,379; 2,318; 1,995 | 5,255; 4,973; 4,898 |
| `mkdir` | 7,160; 10,769; 9,224 | 10,749; 11,555; 7,991 | 1.17 | 1,576; 1,680; 1,697 | 3,150; 3,338; 3,083 | 12,944; 12,673; 12,349 |
| `rmdir` | 7,503; 8,913; 8,556 | 10,084; 9,292; 8,591 | 1.09 | 1,482; 1,533; 1,418 | 3,104; 3,316; 3,164 | 12,574; 12,765; 11,700 |
| `unlink` | 5,353; 7,726; 7,234 | 9,096; 7,881; 5,576 | 1.09 | 1,109; 1,097; 1,113 | 2,884; 3,153; 3,447 | 13,047; 13,226; 12,734 |
| `rm_rf` | 272; 354; 317 | 389; 372; 248 | 1.17 | 26; 31; 30 | 86; 100; 92 | 390; 384; 362 |
| `write_1m_one_stream` | 420; 761; 634 | 819; 235; 600 | 0.95 | 151; 330; 345 | 238; 239; 445 | 375; 516; 454 |
| `read_1m_one_stream` | 252; 852; 768 | 1,026; 977; 965 | 1.27, shown | 207; 589; 286 | 303; 307; 541 | 399; 865; 776 |
| `write_1m` | 601; 730; 633 | 853; 666; 574 | 1.05 | 608; 205; 323 | 421; 406; 489 | 536; 881; 609 |
| `read_1m` | 626; 2,369; 2,199 | 3,566; 3,544; 1,919 | 1.61 | 851; 1,216; 521 | 767; 917; 2,471 | 1,159; 1,452; 1,645 |
| `random_read_64k` | 241; 439; 440 | 601; 545; 353 | 1.24 | 300; 421; 203 | 436; 425; 253 | 441; 373; 483 |
| `random_mmap_64k` | 169; 362; 371 | 411; 403; 213 | 1.11 | 249; 367; 81 | 294; 275; 469 | 254; 465; 429 |
| `random_write_1m` | 434; 600; 573 | 695; 600; 368 | 1.05 | 358; 357; 189 | 399; 312; 409 | 359; 446; 431 |
| `write_4k` | 184; 227; 203 | 278; 243; 87 | 1.20 | 84; 77; 40 | 268; 198; 216 | 254; 288; 218 |
| `read_4k` | 419; 1,213; 1,046 | 1,465; 1,805; 1,134 | 1.40 | 715; 700; 352 | 1,558; 1,296; 1,878 | 1,579; 2,407; 2,158 |
| `random_read_4k` | 34; 61; 53 | 80; 77; 49 | 1.45 | 37; 36; 14 | 51; 47; 46 | 53; 57; 51 |
| `random_write_4k` | 105; 160; 136 | 179; 157; 103 | 1.15 | 55; 47; 28 | 66; 76; 72 | 69; 83; 67 |

The units are those of docs/performance.md. The disturbed runs lower the medians, so the ratios overstate the gains.

## Commit 96231db, the baseline and the peers

The baseline was measured in turn with commit 96231db and the peers, on the machine and with the commands of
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

## The candidate for 0.1.0, on a contended host

Two more alternating series compared the baseline with 0fbda19 and 5c4ac4c, which have the same Go code. The host was oversubscribed, so
each run is given with the seconds for which its virtual CPUs waited for the host. Three runs hit their time limit of 60 or 70 s.

| | Thousand jobs per hour (wait, s) |
| --- | --- |
| Baseline | 339 (5), 515 (18), 174 (513); timed out (1,104), 362 (33), 236 (390) |
| Release candidate | 498 (3), timed out (890), 473 (2); 243 and timed out in the clean-up (789), 438 (25), 334 (231) |

The two undisturbed runs agree with the 488 above. In the runs with waits under 40 s, the host measured 353 to 367 CPU seconds for
the candidate and 422 to 581 for the baseline, set-up included.
