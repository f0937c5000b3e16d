# Two rewriters mixed their versions after a hand-off

- **Found by** an independent model that tested the fixes of saves.
- **Symptom:** after a child of one writer ran `touch`, the file became `BBBBAAAA`.
- **Cause:** the hand-off cleared the writer's ranges toward all writers.
- **Fix:** they stay, and only recipients of that hand-off or a later one ignore them (`openfile/handed_off_ranges.go`).
- **Cost:** a writer that has missed more than 64 saves, by recipients and others, gets `EIO` if the united records do not show which of them overlapped those ranges.
- **Test:** `TestWritersOfOneMount/HandOffKeepsRangesForOtherWriters`.
