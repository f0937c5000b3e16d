# A killed job's delayed append was added to its restarted job's output

- **Found by** an independent model that recorded requests under faults.
- **Symptom.** A job with unsaved `O_APPEND` bytes was killed during a change of leader. Its restart rewrote or resumed the file, which then
  ended as `abcdefabc`.
- **Cause.** An append ignored the version that a delayed save may replace. An appending open did not wait for such a save either.
- **Fix.** A version records how far back only appends lead, and the shard refuses a delayed append that has missed anything else. A
  writable open waits for its own mount's delayed appends.
- **Fix for a job that resumes on another mount.** The killed process exits only after a lock on the shard announces its append. Other mounts'
  lookups wait for it until 5 s after the kill, and their opens without `O_TRUNC` for `client.timeout`. If a mount has reported the size
  without the bytes, as to the `stat` of `wget -c`, an `O_APPEND` open there saves the file unchanged, which drops them.
  They are also dropped if their session has expired, which ends or prevents the announcement.
- **Remains.** A cut from the metadata nodes of over 5 s that the session survives. And an `fstat` does not wait, because that would
  block `tail -f` and living appenders. A `stat` by name does since [resumes-4](resumes-4-slow-upload-before-resume.md), unless the file is open
  on a mount that cannot inspect the call.
- **Rejected** by reasoning. Dropping the append after any newer version would lose a killed process's lines of a shared log. So would
  dropping it at every `stat`. An unbounded wait of lookups would block `ls` and `rm` everywhere while one mount is cut from storage.
- **Cost.** Two fields in format 3. An append after an unseen rewrite needs a second commit. The waits above. Without metadata nodes,
  a killed appender's exit takes 5 s longer. See also [kills-5](kills-5-delayed-append-after-extension.md).
- **Test.** `TestDelayedSavesOfKilledWriters`, and `TestResumedJob` with an expected failure for the remainder.

## Resolution in 0.6.0

The announcements and waits are gone. A save commits before the exit or never ([killed-jobs.md](../killed-jobs.md)).
`TestLivingProcessesBesideAKilledJobThatMissesItsDeadline` has the case of the earlier descriptor.
