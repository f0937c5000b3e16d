package goapi

import (
	"strings"
	"testing"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestPutSavesNothingAfterOnlyItsProducerFails(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "previous")
	_, err := f.runScript(`(printf part; exit 1) | "$0" put - "$1" && "$0" cat "$1" | grep -x part`, f.getPath("file"))
	knownbug.ExpectFailure(t, "upgrades-1", err == nil, "put has saved the output of a failed producer")
	f.requireText("file", "part")
}

func TestPutSavesCompleteInputAfterAnIgnoredSignal(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "previous")
	// The write exceeds the capacity of the pipe, so put is reading at the signal.
	output, err := f.runScript(`setsid -w sh -c 'trap "" USR1; `+
		`(head -c 4M /dev/zero; kill -USR1 0) | "$0" put - "$1"' "$0" "$@"`, f.getPath("file"))
	knownbug.ExpectFailure(t, "members-2", err != nil && strings.Contains(output, "user defined signal 1"),
		"put refuses complete input")
	f.requireText("file", "previous")
}
