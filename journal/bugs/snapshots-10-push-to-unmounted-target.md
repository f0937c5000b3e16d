# A push to an unmounted target succeeded on the local disk

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** It created a new target under the mount point, with a lag of 0. `host:path` also became a local directory. It was also found
  as reports-3.
- **Cause.** Every push could create a target, and every location without `://` was a directory.
- **Fix.** No target is created at a location that any series records. A colon before the first slash is refused. Each listing of records
  checks that the descriptor still exists, and a push lists them before it reports a snapshot. The very first push cannot know that a disk
  is missing.
- **Cost.** Starting again at a used location needs `mirror forget`.
- **Test.** `TestMirrorPushCreatesNoTargetWhereOneHasDisappeared`, `TestOpenRefusesLocationsOfOtherPrograms`,
  `TestListingFailsAfterTargetHasDisappeared`
