# Two rewriters mix their versions after a hand-off (open)

- **Found by** an independent model that tested the fixes of saves.
- **Symptom:** after a child of one writer runs `touch`, the file becomes `BBBBAAAA`.
- **Cause:** the hand-off clears the writer's ranges toward all writers.
- **Failed attempt:** keeping the ranges toward all but the recipients. That discarded workers' saves ([writers-1](writers-1-late-worker.md)) and failed others ([writers-4](writers-4-many-workers.md)), so it was deleted.
- **Test:** `TestWritersOfOneMount/HandOffKeepsRangesForOtherWriters`, an expected failure.
