package namespacepb

// SharedDirectoryXattr marks a shared directory, whatever its value. Attributes.IsSharedDirectory mirrors it.
const SharedDirectoryXattr = "user.vulcan.shared"
