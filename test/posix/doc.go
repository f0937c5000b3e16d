// Package posix tests file system behaviour through real mounts of a real
// cluster. Throughout, a and b are one directory seen through two mounts.
//
// A test that needs root or an external program is skipped without it, unless
// the environment sets VULCAN_TEST_REQUIRE_ALL, which makes that a failure.
package posix
