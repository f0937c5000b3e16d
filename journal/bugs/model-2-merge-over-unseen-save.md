# model-2: a merge restores a save that another client had replaced

**Found by** the model test (see model-1).

**Symptom.** Two writers of one client change `...` to `A..` and `..B`. The first saves, another client saves `XXX`, and the
second saves. The file is `A.B`, where row 3 of the guarantees requires `..B`. `XXX` is replaced either way.

**Probable cause.** The client merges with the newest version that it knows, and keeps that merge when its commit replaces a newer
one.

**State.** Open. No fix was attempted.

**Expected failure.** `TestSaveOfAnotherClientPreventsAMerge`.

Seed 13 of `TestWritersOfOneFileMatchModel` fails, and passes if each client opens the file before each step. Seed 15 now passes.
