# A sealed tree's manifest bypassed project scopes

- **Found by** an independent model that tested release 0.6.0.
- **Symptom:** A scoped mount read a project that had been created inside a sealed tree, and kept reading the tree after `quota remove`.
- **Cause:** The guard checked only the project of the top directory, once. The manifest then opened all files, and projects can change under a seal.
- **Fix:** The guard gives no manifest to a client with a project scope, which then reads from the shards.
- **Rejected:** Refusing `quota set` below a sealed root, and checking the root's project in the mount. A machine that has the manifest has the hashes
  of all blocks, and only the servers can enforce a scope.
- **Cost:** Such mounts cache a sealed tree only as they cache other trees.
- **Test:** `TestProjectScopeGetsNoManifest`, `TestScopeCoversOnlyItsPartOfASealedTree`.
