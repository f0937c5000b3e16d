# `declare-lost` gives a hard-linked file wrong names (partly open)

- **Found by** an independent model that tested the fix of [recovery-1](recovery-1-partial-rename-after-declare-lost.md), which describes the two fixed cases.
  Below, the shard of `L` loses the commits after `|`. The bytes always keep a name.
- **Neither name.** `ln I/1 L/2 | rm L/2; mv I/1 L/3` leaves only `L/2`. The two lost changes cancel out in the link count. The scan now loads every
  file that has lost a hard link, which costs the control leader memory for each, and restores `I/1`.
- **Both names.** `ln I/1 L/2; rm I/1 | mv L/2 J/3; chmod J/3` leaves `L/2` and `J/3`. The `chmod` advances the `ctime`, by which the repair
  tells a rename from a link and a lost removal. This is a cost of that fix: the earlier rule removed names that no call had touched.
- **Test.** `TestLostRenameAfterALostUnlinkIsUndone` and `TestPartlyLostRenameBeforeAChmodKeepsAndReportsBothNames`.

## Proof of impossibility

No repair can always choose the one right name. Take a file on the shard of `I` with the names `L/2` and `J/3`, on two other shards. One history
continues with `rm L/2`, and another with `rm J/3`. In both, the shards of `L` and `J` lose everything from that call on, and that of `I` keeps
a link count of 1, without the name that was removed. The surviving inodes, entries and histories are equal, but the right names differ.
The repair therefore keeps both and logs them. No kernel behaviour is involved.

Checked by a second model. It holds for the records that shards store today. If the file's shard also stored the name of each link and
removal, a repair could decide both this case and the one with `chmod`. That was not built.
