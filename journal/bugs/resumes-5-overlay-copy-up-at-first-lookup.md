# An overlay's file gave `ESTALE` after its copy-up

- **Found by** an independent model that tested the fixes of open files.
- **Symptom.** Another mount wrote the lower file. An append through the overlay succeeds, and then `cat` and `stat` fail.
- **Cause.** The fix of documented-2 ignores the writable flags only for a known name. A first lookup gives the overlay
  a writer's node, and the next lookup another node.
- **Fix.** That of [saves-13](saves-13-overlay-o-path.md). The first fix compared paths as strings, and missed a symbolic link, a relative or
  bind-mounted `lowerdir`, an overlay on its own `lowerdir`, and a bind mount of its subdirectory (forks-5).
- **Test.** `TestKernelIdentity/OverlayCopiesUpAFileAtItsFirstLookup` and `OverlayCopiesUpAFileThroughAnIndirectPath`.
