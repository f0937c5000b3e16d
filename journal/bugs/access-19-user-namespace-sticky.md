# Root of a user namespace deleted unmapped files in a sticky directory

- **Found by:** an independent model that tested access control.
- **Symptom:** `unlink` succeeded where a local disk gives `EPERM`.
- **Cause:** The check used the rule of `chmod`, for the directory as well as the file.
- **Fix:** From format 3 the caller must own one of them, or have `CAP_FOWNER` with the file's owner and group mapped.
- **Test:** `TestAccessRules/StickyDirectoryProtectsUnmappedFiles`.
