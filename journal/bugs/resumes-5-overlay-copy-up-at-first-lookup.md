# An overlay's file gave `ESTALE` after its copy-up

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** Another mount wrote the lower file. An append through the overlay succeeds, and then `cat` and `stat` fail.
- **Cause.** The fix of documented-2 ignores the writable flags only for a known name. A first lookup gives the overlay
  a writer's node, and the next lookup another node.
- **Fix.** `selectViewForCall` applies `opensThroughOverlay` to every kind of open.
- **Cost.** A writable open of a name without a current node reads the caller's mount table, unless it uses the mount's own path.
- **Limit.** As for [saves-13](saves-13-overlay-o-path.md), a symbolic link in the path hides the overlay. So do a relative or
  bind-mounted `lowerdir`, an overlay on its own `lowerdir`, and a bind mount of its subdirectory (forks-5), because paths are compared as strings.
- **Test.** `TestKernelIdentity/OverlayCopiesUpAFileAtItsFirstLookup`.
  `TestKernelIdentity/OverlayCopiesUpAFileThroughAnIndirectPath` is an expected failure for the limit.
