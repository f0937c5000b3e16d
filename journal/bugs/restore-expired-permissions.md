# A partly expired `restore --at` gives a subdirectory its later permissions

- **Found by** an independent model that tested upgrades and the operator's tools.
- **Symptom.** A subdirectory had mode 0700 at the instant, and its copy has the later 0755. The command reports the directory and exits with 1.
- **Cause.** The earlier permissions have expired, and the restore continues with the oldest retained ones.
- **Fix.** The copy of a directory with incomplete history gives its group and other users no access.
- **Exposure.** By reading, none: history expires in order, so each retained entry was still in the directory when it got those permissions.
- **Test.** `TestPartlyExpiredRestoreGivesNoLaterPermissions`.
