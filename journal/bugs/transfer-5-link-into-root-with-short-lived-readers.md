# A link of a growing file into the root still stalls for 20 s

Found by an independent model that tested the fixes of reads and copies.

## Symptom

If readers open and close the file, links and appends stall, and a reader can get `EIO`.
A regression since 0.4.0.

## Cause

From reading the code: the retry that fixed reads-1 needs a descriptor of the node. Without one, the helper looks up its
alias again, and waits for the root's lock, which LINK holds.

## Fix

Open; none tried before the release. The helper needs a path to the node that locks no directory.

## Test

`TestLinkOfGrowingFileIntoRootWithShortLivedReaders`, an expected failure.
