# Reloads multiplied a mount's memory

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** With a cgroup limit of 1 GiB and one open file per generation, four reloads took 1,377 MiB.
- **Cause:** Each process applied the whole limit of the cgroup that they share.
- **Fix:** The process that reads the requests tells all of them their number, and each applies an equal share.
- **Cost:** The newest process has a smaller cache while a predecessor runs. A predecessor of 0.6.0 keeps its budget. A stopping mount and its
  successor after a restart still apply the whole limit each.
- **Test:** `TestReloadsDivideTheMemoryLimit`, `TestProcessesShareTheLimitEqually`.
