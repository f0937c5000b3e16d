// Package posix tests file system behaviour through real mounts of a real
// cluster. Throughout, a and b are one directory seen through two mounts.
//
// The tests need root, and the programs that scripts/install-test-dependencies installs.
package posix
