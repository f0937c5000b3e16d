# A reload split the files of a database between two processes

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** After a reload, concurrent Berkeley DB writers lost records (pipelines-8), and a killed job's SQLite WAL database could not be opened
  (pipelines-9). After two reloads, two workers that mapped one file shared no bytes (kernels-7).
- **Cause:** Each file moved to the successor by itself. A cached coherent node kept one file of a closed database, while its neighbours moved. An
  open that the kernel repeats could reach both processes. The oldest predecessor accepted a file for its directory, although a later one had it open.
- **Fix:** A directory moves as a whole, and only once (`kept_directories.go`). A node that a read-write open has used stays until the kernel forgets
  it, or for 5 minutes. A file is first offered to the processes that may have it. The successor also offers its own unused files in a kept directory,
  because they may have been renamed into it.
- **Rejected:** Moving a file as soon as it has no handle: only FORGET shows that no path walk holds its node. Keeping the directory of every kept
  file: overlapping logs would keep the old process permanently. The first attempt counted `O_PATH` descriptors, so that a reference beside one never
  moved (`TestReplacedMountWaitsOnlyForItsFiles`).
- **Cost:** More calls are forwarded: all those for files beside an input that was open at the reload. A directory with overlapping read-write opens
  keeps the old process running. A predecessor of 0.6.0 still moves single files.
- **References:** a file with only an `O_PATH` descriptor or a bind mount keeps its directory if its size is a multiple of 512 bytes, or it has the name
  of a region, log or lock file. Its magic number would be exact, but the decision runs while requests are paused, and an empty file has none.
- **Measured:** on 4 cores of a machine with a load of 130, three alternating rounds in a kept and a moved directory: writing 64 MiB took 0.49 to 0.74 s
  against 0.32 to 0.42 s, and 1,000 opens 1.05 to 1.32 s against 0.24 to 0.34 s.
- **Test:** `TestClosedDatabaseStaysInOneProcessAfterAReload`, `TestReaderAcrossAReloadSplitsNoDatabase`,
  `TestPathDescriptorAcrossAReloadSplitsNoDatabase`, `TestBindMountAcrossAReloadSplitsNoDatabase`,
  `TestMappedFileStaysInItsProcessAfterASecondReload`, `TestDirectoryOfOverlappingOutputsMovesToTheSuccessor`.
