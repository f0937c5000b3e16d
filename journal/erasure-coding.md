# Erasure coding on storage nodes

## Problem

Three copies of 3 PB take 9 PB. Most of those bytes are never written again and are rarely read.

## Decisions

- **Each block is coded alone, as 8+3.** A stripe across blocks would code short blocks too, but needs a table of locations, and garbage
  collection of parts of stripes.
- **A fragment is a record like any other,** under a key that differs from the hash in the last byte. It keeps its mark and placement group,
  so stamps, the sweep, the scrub, compaction and purges needed no new logic. The header has its index, because a rebuild reads only headers.
- **The prefix has a fixed 4 KiB.** A range read then needs no header, and the index alone gives the coded bytes. It costs 8% on a block of
  512 KiB, and nothing on one of 4 MiB, whose tree fills it.
- **Stripes are repaired inside the passes of copy repair.** Clean versions, degraded counts, drains and the order by urgency then cover
  them. Conversion has its own loop, because a pass of several days would delay the repair of a corrupt record.
- **The setting is versioned like a placement.** Disabling needs copies to justify dropping fragments, which B5 forbids. A change of the
  setting therefore makes older offers stale, and under one version only one of the two rules applies.
- **The assembling node verifies what it serves.** It could leave that to the client, and save a hash. But only the node can choose
  other fragments, and a client would try ten holders that all return the same wrong bytes.
- **The whole tree is verified.** `VerifyRange` checks only the nodes above its range, so a fragment could have inherited a damaged tree.

## What failed

- The first version skipped fragments while the map had no setting, to save a lookup per miss. The restore of a backup from before the
  conversion has such a map, and every coded block was then unreadable. The store now records whether it has ever had a fragment.
- Any restart made every holder that is not one of the three owners compare all its groups, which for fragments is most of the cluster.
- Twelve rules were removed one at a time to check the tests of the races. Two removals passed: copies that justify dropping a fragment,
  and a surplus fragment whose replacement is not reread. Each has a test now.

## Measurements

`scripts/measure-erasure-coding --gigabytes 10 --wave-scale 0.3`, three runs on a quiet machine with 32 cores, 12 storage nodes on tmpfs and 4 mounts.

| MB/s | Copies | Coded | Coded, two nodes killed |
| --- | --- | --- | --- |
| 1 stream | 875, 871, 806 | 673, 674, 661 | 629, 671, 653 |
| 16 streams | 4,105, 4,224, 4,262 | 2,928, 2,998, 2,845 | 2,973, 3,011, 2,869 |
| 16 readers of 1 MiB regions | 1,565, 1,574, 1,571 | 1,058, 1,047, 1,023 | 741, 804, 780 |
| 16 readers of 64 KiB regions | 365, 377, 369 | 313, 310, 335 | 312, 294, 299 |

| Seconds of the wave | Before | Meanwhile |
| --- | --- | --- |
| Conversion | 6.20, 5.21, 5.20 | 5.61, 5.42, 5.98 |
| Rebuild of one node, from its start | 5.26, 5.05, 5.65 | 6.00, 5.59, 6.40 |

Raw bytes per byte were 1.417. The target of 80% for healthy reads is missed for streams and 1 MiB regions. The cause is the second hop: on two
cores, the storage nodes took 1.4 CPU seconds per GiB with copies and 3.6 with fragments, mostly in TLS and system calls, and the client 1.5
with either. Reed-Solomon does not show, which is why two killed nodes cost streams nothing. The rebuild's figure includes the restart of the node.

## Clients fetch the slices

No tuning of the assembling node removes the second hop, so current clients fetch the data slices themselves. Earlier clients still work unchanged.

- **A get asks an owner first,** which answers that the block is coded. A guess from earlier blocks would save that round trip, but the owner counts the readers of hot blocks.
- **Clients do not decode.** After any fault they repeat the get without `accepts_coded`, so the search for fragments and the reports of wrong ones exist once.
- **Wrong guess: the hop was the whole gap.** Without it, a quiet run gave 91% for one stream, but only 77% for 16 and 75% for 1 MiB regions. The measurement starts new mounts,
  and the first touch of their heap was 37% of their CPU with copies. A buffer for each slice added half of that. Slices now arrive in the buffer of their range.
- **A rebuild was charged an eighth of its reads,** so it took eight times `storage.background_rate`.

The same command and machine afterwards, with three rounds in one run. The first round of copies also met memory that the guest had never touched.

| MB/s | Copies | Coded | Coded, two nodes killed |
| --- | --- | --- | --- |
| 1 stream | 792, 862, 852 | 1,020, 925, 909 | 706, 657, 638 |
| 16 streams | 2,375, 4,486, 4,220 | 4,250, 4,516, 4,188 | 3,169, 2,976, 2,864 |
| 16 readers of 1 MiB regions | 791, 1,503, 1,431 | 1,309, 1,357, 1,370 | 849, 826, 752 |
| 16 readers of 64 KiB regions | 297, 379, 344 | 386, 382, 382 | 317, 290, 295 |

The wave ran 605, 606 and 613 thousand jobs an hour before a rebuild, and 600, 610 and 618 during it. During the conversion it ran 588, against 487 and 506 on colder processes.
The script now reports that rate. Its earlier times included the wave's set-up, so the gain of the throttle alone is unknown.
Its cost is known: while clients use the node, it rebuilt 127 to 214 fragments per wave. That is the rate that the sizing arithmetic had always assumed.
