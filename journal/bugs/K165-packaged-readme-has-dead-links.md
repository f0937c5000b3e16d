# The installed README had dead links

- **Found by** the model that checked release 0.6.0.
- **Symptom.** In `/usr/share/doc/vulcan`, the links to the journal and to `LICENSE` led nowhere.
- **Cause.** The packages omitted `journal`, and installed the licence only as `copyright`.
- **Fix.** They install the journal, and a symbolic link `LICENSE`.
- **Cost.** 4 MB on disk. Three links of `docs` to source files still work only in the repository.
- **Test.** `TestPackagesInstallTheSameFiles`
