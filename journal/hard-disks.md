# The storage node on hard disks

Four costs that SSDs and small tests had hidden. None of the changes adds a round trip to a client's call.

## One write per batch

A direct put of 4 MiB was five serial writes and a journal commit, and reads moved the head between them. A direct batch is now one
write, and batches of large blocks close at 16 MiB instead of 4. The prototype used 32 MiB and reached 32 MB/s, so more gains nothing.

| | Before | After |
| --- | --: | --: |
| `BenchmarkHardDisk`, one run: disk requests per put | 4.67 | 0.70 |
| Puts beside 117 MB/s of reads | 8.5 MB/s | 31.5 |
| Puts beside 29 MB/s of reads | 57 MB/s | 111 |
| `BenchmarkPut`, 32 direct writers of 4 MiB | 1,090 (1,035-1,242) MB/s | 1,395 (1,352-1,524) |
| `BenchmarkSharedDisk` | 317 (309-323) jobs/s | 306 (295-317) |

The last two rows are medians and ranges of five alternating runs on an idle 32-core virtual machine. The last is the cost: 4% when
all nodes and the metadata logs share one disk. Choosing by the kernel's `rotational` flag would not avoid that, since the virtual SSD sets it too.

The planned 40 MB/s stay out of reach of one disk, on which the reads alone take 87% of the time. The sizing now asks for four.

## Holes instead of copying

Separating blocks by lifetime needs a prediction that the node cannot make, and one file per block costs an inode and a directory
sync per put. Neither was built. A dead block of 128 KiB or more is now freed in place.

| Bytes written per byte put, if half of the new blocks die young | Before | After |
| --- | --: | --: |
| Three nodes of 1.5 GiB, 58% full, blocks of 4 MiB | 2.58 | 1.01 |
| The same at 80% | 3.80 | 1.02 |
| One store of 128 MiB at 80%, blocks of 1 MiB | 4.45 | 1.00 |

A later run at 80%, through a mount, gave 1.00. Smaller blocks are still copied. Segments now live until their last large block dies, so there are more files. The fragmentation of an aged
file system was not measured. Compaction used to ignore `background_rate` once garbage exceeded a quarter of the free space, which is the
steady state of a busy node. It now does so only on an almost full disk.

A hole destroys bytes in place, which brought three hazards. Each has a test.

- A rebuild trusted headers, and would have listed a punched block as a good copy. It looks for a page of zeros rather than for a hole,
  because `cp` or `rsync` may fill holes.
- A record that recovery replays twice replaces itself, which scheduled a hole in the live copy.
- The id of the newest segment is reused after its removal and a restart. In the first version a pending hole then destroyed a new block.

## Rereads for `cp` and `clone` stay

The nodes still read 3.00 bytes per byte cloned. The prototype trusted the index and read none, but a save would then succeed with copies
last checked up to seven days ago, or with no good copy. Trusting a check of the last minutes would help repeated clones only, whose
blocks are mostly in the page cache. A clone of 30 GB costs each of 600 nodes 150 MB of reads and no transfer, where a real copy writes as much.

## Repair of a large node

A node of 15 TB among 600 has 82 groups of 183 GB, and each went to one new owner. Some owners get two or three.

| Option | Verdict |
| --- | --- |
| More groups | Not built. It is the only one that scales without limit, but it moves every block and changes the placement that old clients compute |
| No rate limit for degraded blocks | Not built. One node's disks still bound each group, and its clients starve |
| Third copies go to the seven other candidates first | Chosen. It uses the fallback copies of full owners, and needs no new format |

| Busiest recipient, median and worst of 21 failed nodes | 64 MiB/s per node | 256 MiB/s, as with four disks |
| --- | --: | --: |
| To the new owner | 91 and 136 min | 23 and 34 min |
| Spread | 32 and 45 min | 8 and 11 min |

This is arithmetic on the real placement. A recipient that also
fetches as a new owner can take twice as long. Every block is copied twice, and the move to the owner takes as long as before, so small
groups and small clusters do not spread. The gain is at most sevenfold: ten times the data needs ten times the disks or the rate.

`go test ./test/scale -v -run RepairOfOne -storage-count 600` checks the shares on 600 processes, though not the times. In one run the failed node had 99
groups and 20,790 blocks, and each block got exactly one temporary copy. To allow that at a small size, the threshold for spreading is now
64 s of the node's background rate instead of 4 GiB.

| Share of the failed node's bytes | Measured | From the placement |
| --- | --: | --: |
| Busiest recipient | 0.83% | 0.72% |
| Busiest source, the later copies to the new owners included | 3.65% | It holds at most 3.03% |

The arithmetic had left out the sources, which no rate limits. One that shares three groups with the failed node must supply half to all of 550 GB. That is
150 to 300 MB/s for 30 minutes, so on hard disks the sources will bound the repair, and the 8 minutes need SSDs.
