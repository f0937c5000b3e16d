# A late creator in a Go client undid a disjoint range

Found by an independent model that tested the clients.

## Symptom

Goroutines wrote disjoint ranges of one new path. A range whose `Close` had returned nil was missing.

## Cause

A write-only creator did not look for saves before its first write. If its reply came after another writer had closed the file,
the client had forgotten that save, and the creator replaced it.

## Fix

In the Go API, a creator without `O_TRUNC` or `O_APPEND` reads the state before its first write, which costs one read for each
such file. A mount still skips it: the kernel locks the directory during CREATE, so no open on that mount can overtake the
creator.

## Test

`TestSaveBetweenACreateAndItsOpen`, case `disjoint`.
