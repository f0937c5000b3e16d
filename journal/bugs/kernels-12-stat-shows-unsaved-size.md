# Without inspection, `stat` by path showed the size of an unfinished rewrite

Found by an independent model that tested the gateway and older kernels.

## Symptom

2 of 16,369 calls reported 0 while another process rewrote the file.

## Cause

A writer may take a view that only its own lookup has returned. That was decided at the start of the OPEN, and the lookup of a `stat`
could select the view before the writer attached.

## Fix

The view counts its selections, and the attachment checks that count under the same lock.

## Cost

Such an open repeats its lookup.

## Test

`TestWriterRefusesAViewThatAStatHasSelectedDuringItsOpen`.
