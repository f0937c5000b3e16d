# The baseline

The tag `baseline` is commit 2bc42754d01feeafefc36f0b05d4bbcee7411224, shortly after the wave first ran end to
end. It has two known wrong answers in renames ([fault-testing.md](fault-testing.md)).

A gain counts as shown only if the ranges of the three runs do not overlap. "Wait" is the time for which the guest's 32 virtual CPUs
together waited for the host during a run. No run was discarded.

## Commit 6082b9f, the baseline and the peers

Three rounds of all five systems, with the later commit's benchmark binary. No job failed and no answer was wrong. Steal time is the
guest's own count of the wait, over a system's wave and `ops` together.

| Wave | Thousand jobs per hour | p99, s | Steal time, s |
| --- | --- | --- | --- |
| Baseline | 391; 485; 364 | 3.0; 1.9; 4.2 | 25; 30; 27 |
| 6082b9f | 487; 507; 422 | 1.5; 2.6; 2.8 | 75; 7; 33 |
| CephFS | 143; 138; 127 | 8.4; 10.1; 9.5 | 89; 66; 66 |
| MooseFS, changelog synced | 83; 114; 112 | 10.0; 5.4; 6.8 | 173; 51; 6 |
| MooseFS, changelog not synced | 237; 342; 330 | 3.7; 2.6; 2.8 | 257; 59; 77 |

**A gain in the wave's rate over the baseline is not shown.** The later commit was faster in each round, by 24%, 4% and 16%, but the
ranges overlap. Without a busy host and the [disk's slowdown](shared-disk.md#the-stalls), code of the same speed runs about 700,000 jobs
an hour ([scheduler-overhead.md](scheduler-overhead.md#a-longer-slack-for-the-monitor-thread)); the baseline has no such run.

One more round ran on a newer processor with Linux 7.3, in the hope of a quiet host, and was not repeated because that was busy too.
In thousand jobs per hour, with the steal time: baseline 451 (108 s), commit 6245c1b 715 (16 s), CephFS 116 (158 s), MooseFS 87 (207 s)
synced and 249 (217 s) not. While that machine had been quiet, 0.2.0 ran waves at 766 to 980, a stream of 256 MiB at 1.8 GB/s, and
240,000 metadata operations a second; the last two are single runs.

| `ops --scale 0.25`, rounds 1 to 3 | Baseline | 6082b9f | Ratio of the medians |
| --- | --: | --: | --- |
| `create` | 4,520; 4,684; 4,869 | 4,420; 5,187; 4,766 | 1.02 |
| `create_shared_directory` | 2,238; 2,417; 2,340 | 2,287; 2,712; 2,264 | 0.98 |
| `stat` | 26,216; 28,292; 26,495 | 26,660; 25,481; 21,277 | 0.96 |
| `stat_absent` | 26,482; 25,269; 29,267 | 33,192; 29,855; 27,284 | 1.13 |
| `open` | 21,429; 25,902; 21,039 | 19,350; 25,089; 25,425 | 1.17 |
| `open_read` | 14,272; 14,277; 14,266 | 17,758; 16,882; 16,571 | 1.18, shown |
| `readdir` | 7,811; 5,644; 8,063 | 5,969; 8,116; 5,598 | 0.76 |
| `ls_l` | 821; 862; 849 | 975; 973; 764 | 1.15 |
| `rename` | 7,935; 7,865; 8,949 | 8,677; 9,984; 7,702 | 1.09 |
| `rename_across_directories` | 1,285; 1,362; 1,411 | 1,744; 1,917; 1,719 | 1.28, shown |
| `mkdir` | 9,398; 9,604; 10,405 | 10,003; 11,154; 10,571 | 1.10 |
| `rmdir` | 8,296; 8,471; 8,789 | 7,624; 9,732; 9,300 | 1.10 |
| `unlink` | 7,213; 7,509; 7,068 | 6,344; 8,268; 8,385 | 1.15 |
| `rm_rf` | 337; 346; 323 | 345; 397; 353 | 1.05 |
| `write_1m_one_stream` | 188; 676; 339 | 793; 693; 645 | 2.04 |
| `read_1m_one_stream` | 746; 779; 843 | 919; 1,095; 957 | 1.23, shown |
| `write_1m` | 144; 617; 137 | 734; 685; 664 | 4.76, shown |
| `read_1m` | 1,497; 2,297; 1,945 | 3,490; 3,584; 3,493 | 1.80, shown |
| `random_read_64k` | 81; 424; 224 | 544; 627; 637 | 2.80, shown |
| `random_mmap_64k` | 140; 367; 272 | 412; 474; 375 | 1.51, shown |
| `random_write_1m` | 120; 498; 373 | 631; 614; 537 | 1.65, shown |
| `write_4k` | 99; 221; 221 | 234; 267; 248 | 1.12, shown |
| `read_4k` | 1,273; 1,100; 1,206 | 1,444; 1,781; 1,642 | 1.36, shown |
| `random_read_4k` | 52; 58; 57 | 76; 82; 70 | 1.34, shown |
| `random_write_4k` | 73; 142; 141 | 172; 164; 169 | 1.20, shown |

The baseline's writes were several times slower in rounds 1 and 3 than in round 2, so the ratios of the data phases overstate the gains.

Commit e6fa8b7 ran the faults and hot spots; each median and range in [docs/reference/performance.md](../docs/reference/performance.md) is its three runs. The waits were
74, 227 and 70 s for the four fault scenarios, and 35, 18 and 8 s for the rest.

## Commit 7e8c0f5 and release 0.1.0

Three alternating rounds on a new machine of the same kind, with the later commit's benchmark binary. No job or scenario failed and no
answer was wrong. The waits were 231, 124 and 5 s for 0.1.0 (2d02784) in runs of 30 to 61 s, and 714, 399 and 49 s for 7e8c0f5 in runs of
177 to 214 s, which also held the workloads of the last table. **Rounds 1 and 2 were disturbed.**

| Wave, rounds 1 to 3 | 0.1.0 | 7e8c0f5 |
| --- | --: | --: |
| Thousand jobs per hour | 209; 443; 475 | 328; 406; 487 |
| p50, s | 1.84; 0.96; 0.68 | 1.05; 1.10; 0.71 |
| p99, s | 6.2; 2.0; 3.5 | 3.9; 1.8; 2.6 |
| Longest `rename`, ms | 3,178; 313; 913 | 1,212; 258; 469 |
| Longest `fsync`, ms | 2,212; 96; 586 | 1,393; 80; 479 |
| Longest create, ms | 758; 89; 264 | 440; 108; 151 |
| Longest `unlink`, ms | 754; 139; 264 | 440; 59; 151 |
| Longest `mkdir`, ms | 758; 62; 256 | 440; 52; 120 |
| Longest `rmdir`, ms | 750; 48; 257 | 440; 48; 119 |
| Longest `stat`, ms | 135; 148; 41 | 58; 72; 86 |
| Probe's longest `fdatasync`, ms | 385; 61; 193 | 456; 23; 117 |
| Probe's longest delay after a sleep, ms | 12; 16; 19 | 11; 12; 7 |

The probe wrote and synced 4 KiB every 20 ms on the same disk, outside Vulcan, during the set-up and the wave. The four waves with a p99
above 2.5 s are those in which it stalled for over 100 ms. In them every kind of mutation stalled and `stat` did not, which points to the disk,
not to a lease wait or a paused guest.

| `ops --parts namespace --scale 0.25` | 0.1.0 | 7e8c0f5 | Ratio of the medians | Over the baseline's median in the next section |
| --- | --: | --: | --- | --- |
| `create` | 2,528; 3,269; 4,828 | 3,253; 3,508; 5,275 | 1.07 | 0.85 |
| `create_shared_directory` | 1,567; 1,947; 2,405 | 1,689; 2,285; 2,697 | 1.17 | 1.07 |
| `stat` | 15,104; 18,051; 31,395 | 18,180; 27,818; 32,555 | 1.54 | 1.16 |
| `stat_absent` | 18,347; 19,077; 31,590 | 17,488; 32,871; 34,756 | 1.72 | 1.32 |
| `open` | 12,954; 17,635; 26,276 | 16,894; 22,858; 27,540 | 1.30 | 1.07 |
| `open_read` | 8,917; 11,495; 16,645 | 9,500; 13,826; 18,604 | 1.20 | 1.04 |
| `readdir` | 3,470; 5,712; 7,193 | 5,815; 6,949; 6,736 | 1.18 | 1.32 |
| `ls_l` | 550; 656; 922 | 552; 799; 1,046 | 1.22 | 1.01 |
| `rename` | 5,267; 7,172; 9,455 | 5,942; 7,535; 9,198 | 1.05 | 1.14 |
| `rename_across_directories` | 1,380; 1,572; 1,677 | 1,519; 1,664; 1,777 | 1.06 | 1.22, shown |
| `mkdir` | 5,707; 7,730; 11,353 | 7,424; 9,689; 10,950 | 1.25 | 1.05 |
| `rmdir` | 5,281; 7,257; 10,967 | 5,876; 7,513; 9,830 | 1.04 | 0.88 |
| `unlink` | 4,918; 6,155; 8,316 | 5,052; 5,003; 7,608 | 0.82 | 0.70 |
| `rm_rf` | 177; 217; 371 | 216; 303; 380 | 1.40 | 0.96 |

**No gain over 0.1.0 is shown, in the wave or in any of these phases.** The disturbed rounds widen every range. Over the baseline, which
ran on another machine, only the rows marked "shown" have ranges that do not overlap.

| 7e8c0f5 only | Rounds 1 to 3 |
| --- | --- |
| `wave-healthy`: thousand jobs per hour / p99, s / longest call, s | 405 / 2.1 / 0.53; 411 / 1.8 / 0.45; 475 / 2.6 / 0.48 |
| `wave-kill` | 452 / 2.6 / 1.13; 475 / 2.2 / 1.09; 632 / 1.9 / 0.94 |
| `wave-slow` | 537 / 1.4 / 0.53; 463 / 2.2 / 0.76; 537 / 1.7 / 0.62 |
| `wave-repair` | 356 / 2.6 / 0.65; 557 / 1.8 / 0.43; 563 / 1.8 / 0.57 |
| `hotdir` by create: s / control, s | 2.15 / 1.57; 1.55 / 1.12; 1.57 / 1.12 |
| By rename | 3.69 / 4.59; 2.26 / 2.29; 2.35 / 2.54 |
| By directory rename | 1.95 / 1.93; 1.33 / 1.37; 1.35 / 1.37 |
| `hotfile`: all readers, s / one reader, s | 6.55 / 0.33; 3.72 / 0.27; 3.56 / 0.32 |
| Busiest storage node over the mean: whole phase / busiest second | 1.44 / 4.27; 1.19 / 1.76; 1.49 / 1.93 |
| Bytes that the 64 mounts fetched, in file sizes, the single reader's included | 64.3; 64.4; 64.3 |
| `bench metadata`, 90% reads: operations/s / p99, ms | 113,355 / 30; 192,622 / 20; 188,365 / 20 |
| Creates/s in one directory / in 256 | 45,764 / 81,775; 59,460 / 93,096; 62,242 / 93,000 |
| `ops --parts large-io`, MB/s, one stream: write / read | 607 / 948; 638 / 1,162; 628 / 1,191 |
| Eight streams: write / read | 694 / 2,813; 859 / 4,344; 771 / 4,486 |
| Random: `pread` / `mmap` / write | 468 / 296 / 522; 654 / 378 / 737; 638 / 465 / 697 |
| Three parallel `dd bs=4M oflag=direct conv=fsync` of 1 GiB of random bytes, MB/s in all | 1,861; 2,230; 2,565 |

The scenarios always ran in this order, and those with faults were mostly faster than the healthy one. The cause was not isolated. Against
the 522 of the next section their medians are 91%, 103% and 107%. Waves with `mount.entry_cache` or a 2 ms round trip were not run.

## Commit 6412386, the baseline and the peers

This commit had [early reads](early-reads.md), which were removed before 7e8c0f5. Its namespace rates and their gains, above all for renames,
are not those of the later code.

Three rounds, on the machine and with the commands of [docs/reference/performance.md](../docs/reference/performance.md), all with the later commit's benchmark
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

The units are those of docs/reference/performance.md. The disturbed runs lower the medians, so the ratios overstate the gains.

## Commit 96231db, the baseline and the peers

The baseline was measured in turn with commit 96231db and the peers, on the machine and with the commands of
[docs/reference/performance.md](../docs/reference/performance.md), all with the later commit's benchmark binary. No job failed.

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
