// Package version names the release of this build.
package version

// Release is the version of Vulcan. The Makefile reads it to name packages.
const Release = "0.1.0"
