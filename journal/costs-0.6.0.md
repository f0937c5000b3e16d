# What the rules for open files and `atime` cost the wave

Release 0.5.0 (31886546) and ab08cb60 ran alternately, three times each, with the whole cluster on tmpfs on an otherwise idle virtual
machine of 32 AMD EPYC cores. The table has every run, in thousands of jobs per hour in the middle of the run. Both medians are within
the range of 0.5.0, whose own runs differ by a third, so a cost of a few percent would not show.

| Jobs run as | 0.5.0 | ab08cb60 |
| --- | --- | --- |
| Root | 571, 674, 762 | 674, 664, 687 |
| Another user | 469, 536, 595 | 490, 548, 547 |

```sh
mounts=$(vulcan cluster up --dir /dev/shm/vulcan --mounts 4 | tail -n 1)
chmod 777 "${mounts%%,*}"
vulcan bench wave --scale 0.5 --mounts "$mounts"
setpriv --reuid 2001 --regid 2001 --clear-groups vulcan bench wave --scale 0.5 --mounts "$mounts"
```
