# A nested project could not be restored within its parent's quota

- **Found by** an independent model that tested the file commands and the operator's tools.
- **Symptom.** `restore` gave `EDQUOT`.
- **Cause.** The tree was built in the parent's project, and became a project last.
- **Fix.** With an administrator's credentials, a project directory becomes a project while it is empty. Its limit is still set last.
- **Cost.** A few calls for each project.
- **Test.** `TestRestoredProjectDoesNotCountAgainstItsParent`
