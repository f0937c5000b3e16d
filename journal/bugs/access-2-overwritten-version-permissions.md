# An overwritten version got the present permissions

- **Found by** an independent model that tested access control.
- **Symptom.** A version with mode 0600 was listed and restored as 0644 after a `chmod`, and a new owner could restore it.
- **Cause.** The revision was built from the present attributes.
- **Fix.** Each version is loaded and checked at the instant before its replacement. A restore over an existing file had the same effect, so
  it now first takes read access from those who could not read the revision, or fails if the user may not.
- **Cost.** `history` makes up to two reads for each version. `GetPastInode` scanned all versions, which would have made that quadratic, so
  its request names the first one.
- **Test.** `TestOverwrittenVersionKeepsItsPermissions`, `TestRestrictReadersLeavesNoNewReader`
