package procfs

import "os"

// AreHardLinksProtected returns fs.protected_hardlinks, or true if this process cannot read it.
func AreHardLinksProtected() bool {
	value, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks")
	return string(value) != "0\n"
}
