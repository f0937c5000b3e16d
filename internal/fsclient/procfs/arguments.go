package procfs

import "strings"

// ReadArguments returns the command line of thread, without the program name.
func ReadArguments(thread ThreadID) []string {
	return strings.Split(strings.TrimSuffix(string(readProcessFile(thread, "cmdline")), "\x00"), "\x00")[1:]
}
