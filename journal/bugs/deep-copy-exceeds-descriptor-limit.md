# `put -r` of 600 levels failed under `ulimit -n 256`

- **Found by** a model, as a lead.
- **Symptom.** "too many open files".
- **Cause.** A copy keeps a descriptor for each local ancestor, so that no exchanged symbolic link can redirect it.
- **Fix.** Beyond half of the limit, each call reopens its directory and checks the device and inode number.
- **Cost.** At that depth, the rename of an ancestor fails the copy, as does a remaining path of over 4 KiB.
- **Test.** `TestPutAndGetCopyMoreLevelsThanTheDescriptorLimit`
