// Package knownbug marks the test of an open bug as expected to fail.
//
// Such a test checks its setup and every unrelated result as usual. It accepts two
// outcomes of the call under test, the correct one and the bug's symptom, and
// reports here which it saw. README.md describes each bug.
package knownbug

import "testing"

// ExpectFailure logs the symptom of the bug bugID, which shows in every run. It
// fails t if hasSymptom is false, so that a fix turns the test into an ordinary one.
func ExpectFailure(t testing.TB, bugID string, hasSymptom bool, symptom string) {
	t.Helper()
	if !hasSymptom {
		t.Errorf("open bug %s did not show (%s): assert the correct result, and delete the known issue", bugID, symptom)
		return
	}
	t.Logf("expected failure, open bug %s: %s", bugID, symptom)
}
