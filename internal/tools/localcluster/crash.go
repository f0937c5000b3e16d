package localcluster

import "bytes"

// FindCrashReport returns the start of the first panic, fatal error or data race in a
// node's log, or "".
func FindCrashReport(log []byte) string {
	const maxLength = 6000
	for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
		if _, report, found := bytes.Cut(log, []byte(marker)); found {
			return marker + string(report[:min(len(report), maxLength)])
		}
	}
	return ""
}
