# `mirror restore` exposed a private tree

- **Found by** an independent model that tested release 0.6.0.
- **Symptom.** Any user could read `/patients/runs`, although `/patients` had had mode 0700.
- **Cause.** Missing ancestors got mode 0755.
- **Fix.** They get 0700.
- **Cost.** An administrator opens them afterwards.
- **Test.** `TestMirrorRestoreCreatesPrivateAncestors`
