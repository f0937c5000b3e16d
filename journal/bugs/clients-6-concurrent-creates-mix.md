# Two `Create` calls of one Go client saved a mix of both contents

Found by an independent model that tested the clients.

## Symptom

Two goroutines created and wrote one new path. The file had the shorter text, followed by the end of the longer.

## Cause

The creator's working copy was based on the newest version that the client knew. If its reply came late, that was the other
writer's save, which the creator did not truncate.

## Fix

With `O_TRUNC`, the base is the empty version that the create returned. It has no cost.

## Test

`TestSaveBetweenACreateAndItsOpen`, case `truncating`.
