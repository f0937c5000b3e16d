# Real tools against a local disk

## Problem

The tests' programs had shaped the rules for open files, so they could not show what those rules miss. A model that wrote none of
the code ran other tools, and counted every difference with exit code 0.

## Method

Each of 32 shell scripts ran four times: twice on a local disk, once on one mount, and once with its steps alternating between
two mounts. Bind mounts gave every run the same paths. Each file that was identical in both local runs was compared by mode,
size and hash, through the second mount. Databases and archives that embed times were compared by their dumps or extracted files.
The cluster had 3 metadata and 3 storage nodes on one overloaded machine. Inputs were at most 90 MiB.

## Results

These gave the same bytes, apart from the differences below.

| Kind | Tools |
| --- | --- |
| Alignment and variants | minimap2, HISAT2 with `--mm`, Subread, featureCounts, kallisto, sambamba, pysam, freebayes, bedtools, PLINK 1.9 and 2, fastp, SeqKit |
| Indexes and assembly | Jellyfish, KMC, MEGAHIT, Kraken 2, DIAMOND, MMseqs2, HMMER |
| Workflows and environments | cwltool with a cache, venv, pip, micromamba |
| Compressors and archivers | zstd, xz, pbzip2, lz4, 7z, zip, bsdtar, squashfs, par2, mke2fs, Borg, restic |
| Builds | bfd, gold, lld, mold, LTO, ar, strip, patchelf, CMake, Ninja, ccache, rustc, javac, go |
| Editors and version control | Vim, Emacs, ed, `perl -i`, Mercurial, Subversion |
| R | data.table, bigmemory and ff under `mclapply`, filelock, RSQLite, rhdf5 |
| Arrays and tables | h5py, PyTables, h5repack, netCDF, NCO, Zarr with locks from both mounts, NumPy, Arrow, Parquet |
| Embedded databases | DuckDB with log replay, LevelDB, RocksDB, gdbm, Berkeley DB, Kyoto Cabinet, TDB, RRDtool |
| Large directories and files | split, find, rsync, tar and Python's import on 3,000 entries; backward, strided and direct reads |

| Difference | Cause | Outcome |
| --- | --- | --- |
| A C or Java program mapped a file, closed it, stored and exited. The next command, on the other mount, read the previous bytes | `exit` does not wait for RELEASE, which saves | Fixed, below |
| Two mounts in one Berkeley DB environment kept 201 of 401 records | Its mutexes are in a mapping, so these are unlocked writers | Whole versions demand it. The mount logged the discarded saves |
| Two mounts writing one TDB file kept 29 of 30 records | Its locks do not cover the bytes that it writes | The same, but nothing was logged: a one-page file counts as wholly rewritten |
| awk and Java read old bytes from a file that they were overwriting or had mapped | The process reopened it by name | Whole versions demand it |
| gdbm's file and a shredded file were larger | They round to `st_blksize` | Not a fault |
| bsdtar's members had another order | Listings are sorted | Not a fault |

KMC's database with two threads and ccache's statistics files differed too. KMC's dump was equal, and so was its database with one
thread. ccache's build outputs were equal.

## Decisions

**A lookup waits for another mount's save of a mapping.** `munmap` waits for the replies to its WRITE requests and for nothing else.

| Option | Result |
| --- | --- |
| Save before each reply (not built) | The last WRITE looks like any other, so this would publish half a rewrite |
| Check for a lock at every open (not built) | One more round trip for every file |
| Take a lock before the first reply, and show it in the attributes (chosen) | Both programs give the local result. It costs two mutations per burst of writeback after a `close`, and nothing for other files |

A mapping without dirty pages at `munmap` sends no WRITE, and kernels that write back from temporary pages do not wait for the
replies. The race remains there.

**LMDB's lock file is recognized by its magic number.** The suffix `-lock` alone would confine ordinary lock files to one mount.
The file is empty at the first lock, but its creator stores the number before it converts that lock. The check runs before a lock
call, so that the creator wins, and after the grant, because the waiter knew only the empty version.

**`fstat` keeps the time of the last write only for a save within 5 s.** It used to keep it without a bound, which hid a rewrite
from `make` for as long as the file stayed open. To close the last 5 s the shard would have to know whether anyone read the old
version after the write, and leased opens send no call.

**`sendfile` still lags a file that grows on another mount.** It sends no request, so only a shorter poll or a recall could help.
Either makes every idle mount with an open file send calls, and recalls would make each append wait for all readers. The reader
gets a whole version that is no older than its open, and an `fstat` or `read` ends the lag.

## Second pass

Another model ran 31 more scripts in the same four ways, with relative paths instead of bind mounts, and with inputs of at most 10 MiB.

| Kind | Tools |
| --- | --- |
| Genomics | LAST, SNAP, SMALT, BamTools, VSEARCH, CD-HIT, seqtk, Mash, Prodigal, Velvet, GenomeTools, FFindex, cdbfasta |
| Database servers | PostgreSQL 18; by their dumps, Valkey and MySQL (InnoDB, MyISAM, CSV) |
| Embedded databases | Tokyo Cabinet, Tkrzw, QDBM, TinyCDB, Xapian, recutils, DiskCache |
| Workflows and builds | doit, joblib with mapped arrays, SCons, Meson, chrpath, Stow |
| Disk images | `qemu-img`, `qemu-io` with AIO, io_uring and discards, mtools, dosfstools, xorriso, ddrescue |
| Archivers | cpio, pax, dar, zpaq, plzip, lrzip, pixz, xdelta3 |
| Synchronization and backup | Unison, rclone, zsync, rdiff-backup, bup, jdupes, rdfind |
| Others | Fossil, CVS, RCS, quilt, procmail, lockfile-progs, pv, sponge |

They gave the same bytes, apart from embedded times, the order of archive members, and these:

| Difference | Cause | Outcome |
| --- | --- | --- |
| PostgreSQL's `initdb` exited with 0, and the database `postgres` had no system views | `CREATE DATABASE` copies, by name, files that the server has overwritten and not saved | Fixed, below |
| 100 DiskCache tasks on 4 workers did not finish in 200 s, at a load average near 200 | The workers poll SQLite's WAL locks. Each lock call is a mutation and took 4 to 47 ms | Not fixed. With one task per worker the count was right |
| `bup restore` exited with 1, with the right files | It restores `chattr` flags through `ioctl` | Unsupported, and reported |

PostgreSQL's table dumps were equal. At first only the block count of `pg_checksums` differed, so compare a database's files too.

**PostgreSQL is recognized by its command name.** With several processes it also failed with "unexpected data beyond EOF".

| Option | Result |
| --- | --- |
| A process sees its own unsaved overwrites (not built) | It breaks whole versions between threads, and does not cover several backends |
| Recognize the files by name (not built) | The names are plain numbers, which pipelines use too |
| All handles of a file that `postgres` has opened share a working copy, as on a gateway | PostgreSQL worked, but other programs would read unsaved bytes |
| Only the handles of `postgres` share it (chosen) | Every reproducible file of a data directory equals the local one. After 400 `pgbench` transactions from 4 clients, and again after crash recovery on the other mount, the balances agree and `pg_amcheck` passes. Each `O_RDWR` open reads one more file in `/proc` |

Another program with this pattern, or a renamed server, still gets the saved version without an error.

## Replaced fault tests

The same model planted bugs to check that two replacements were as strict as the tests before them.

| Planted bug | Detected by |
| --- | --- |
| A rewrite that got `ENOSPC` is saved | `random --faults full-cluster`: 4 violations, and none without the bug |
| The checker ignores prefix lengths, or lets a refused write take effect | `TestNewFileMustHoldExactlyTheAcceptedBytes` |
| A close notice ends during a slow close, or has no timeout | `TestCloseNoticeWaitsForADelayedClose` |
| A close sends no notice | `NonBlockingLockWaitsForADelayedUnlock` |
| A notice is not withdrawn, so a refused lock call takes 10 s | The added `CloseOfADuplicateWithdrawsItsNotice`. The replacement missed it |
