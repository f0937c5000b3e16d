// Package version names the release of this build.
package version

// Release is the version of Vulcan. "vulcan --version" prints it, and packages carry it.
const Release = "0.6.1"
