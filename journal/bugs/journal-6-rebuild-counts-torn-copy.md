# journal-6: An index rebuild counts a torn copy

**Found by:** a model that reviewed the use of libraries.

**Symptom:** After a rebuild, a damaged record counts as a copy until a read, stamp, repair or scrub checks it. Clients verify
what they read.

**Cause:** A rebuild reads only headers, because reading a large disk takes a day.

**Fix:** None was tried; the bug is open. Starting a scrub pass after each rebuild would shorten the window.

**Cost:** None.

**Test:** `TestRebuildCountsNoDamagedCopy`, an expected failure.
