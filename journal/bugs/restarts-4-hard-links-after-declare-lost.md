# `declare-lost` gives a hard-linked file wrong names (partly open)

- **Found by** an independent model that tested the fix of [recovery-1](recovery-1-partial-rename-after-declare-lost.md), which describes the two fixed cases.
  Below, the shard of `L` loses the commits after `|`. The bytes always keep a name.
- **Neither name.** `ln I/1 L/2 | rm L/2; mv I/1 L/3` leaves only `L/2`. The two lost changes cancel out in the link count. No fix was tried.
- **Both names.** `ln I/1 L/2; rm I/1 | mv L/2 J/3; chmod J/3` leaves `L/2` and `J/3`. The `chmod` advances the `ctime`, by which the repair
  tells a rename from a link and a lost removal. This is a cost of that fix: the earlier rule removed names that no call had touched.
- **Test.** `TestLostRenameAfterALostUnlinkIsUndone` and `TestPartlyLostRenameBeforeAChmodKeepsOneName`, both expected failures.
