# append-after-truncation: the save of a truncation undoes a later append

**Found by** the developer who fixed saves-6.

**Symptom.** One open truncates a file to a header, and another appends and closes. The first one's save drops that append if it
has since extended the file without `O_APPEND`, or if an update in place was saved in between. It also drops another mount's
append.

**Probable cause.** `openfile/later_appends.go` keeps only an unbroken sequence of local appends since the writer's last change of
size. Otherwise the last save wins.

**State.** Open. No fix was attempted.

**Expected failure.** `TestOpenWriterBugs/AppendSurvivesTruncationAndExtension`,
`TestOpenWriterBugs/AppendSurvivesTruncationAndAnotherSave`.
