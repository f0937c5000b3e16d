# Concurrent gets published a partial file (gateways-6, gateways-13)

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** of two `get --archive` into one directory, the first renamed the second's incomplete file. A killed `put --update` left temporary hard
  links.
- **Cause:** the temporary name was derived from the final one, so that a repetition would remove it. Links in the cluster had random names that
  nothing removed.
- **Fix:** all names are random, and have a tag. One worker lists each existing directory, and removes tagged links, and tagged files that have not
  changed since its start. A stalled run that loses its name repeats that file.
- **Rejected:** `flock` on the derived name, which Lustre may keep local to a machine, and `O_TMPFILE`, which it lacks.
- **Cost:** one listing of each existing destination directory.
- **Test:** `TestMigration/ConcurrentGets` and `/Leftovers`.
