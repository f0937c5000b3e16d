# paused-mount-lost-save: a resumed mount serves a version that was declared lost

**Found by** the developer who fixed servers-1.

**Symptom.** A mount saves and reads a file, and is paused while `node declare-lost` discards that save. Just after it resumes, a
new open there reads the lost version, while other clients read the previous one.

**Probable cause.** The mount validates its cache by version number before it learns that its session has ended. The lost version
has the higher number until the file is saved again.

**State.** Open. No fix was attempted.

**Expected failure.** `TestMountPausedDuringDeclaredLossServesNoLostSave`.
