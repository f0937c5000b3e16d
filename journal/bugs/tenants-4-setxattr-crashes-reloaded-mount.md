# Any user could crash a reloaded mount

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** `setxattr` of `system.vulcan.writable` on a directory that was first looked up after a reload ended all processes of the mount.
- **Cause:** The successor forwarded the request by the handle id in the attribute's value, and the predecessor had no node for the directory. That
  name inside the value of another attribute, and a LOOKUP of a name with a predecessor's alias prefix, were forwarded in the same way.
- **Fix:** A request for a directory is forwarded only to a process whose reload the directory's node precedes. The attribute's name is parsed, and
  only root's aliases are forwarded. The check is in the successor, so it protects a predecessor of 0.6.0 too.
- **Cost:** None.
- **Test:** `TestChosenIDsAndNamesDoNotCrashAReloadedMount`.
