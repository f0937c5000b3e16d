package goapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutSavesNoIncompleteInput(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "previous")
	for script, expectedMessage := range map[string]string{
		`printf part | "$0" put --size 5 - "$1"`:                        "ended after 4 of 5 bytes",
		`printf excess | "$0" put --size 5 - "$1"`:                      "exceeds the expected 5 bytes",
		`"$0" put --command 'printf part; exit 3' "$1"`:                 "exit status 3",
		`"$0" put --command '(printf part; false) | cat' "$1"`:          "exit status 1",
		`"$0" put --command 'false; printf part' "$1"`:                  "exit status 1",
		`"$0" put --command 'printf part; kill -KILL $$' "$1"`:          "signal: killed",
		`setsid -w "$0" put --command 'printf part; kill -PIPE 0' "$1"`: "signal: broken pipe",
		`setsid -w "$0" put --command 'printf part; kill -PROF 0' "$1"`: "signal: profiling timer expired",
		`setsid -w "$0" put --command 'printf part; kill -40 0' "$1"`:   "signal 40",
		`"$0" put --command '' "$1"`:                                    "--command is empty",
		`"$0" put --command true - "$1"`:                                "--command needs only the destination",
		`"$0" put --size 1 "$0" "$1"`:                                   "--size needs --command or the source -",
	} {
		output, err := f.runScript(script, f.getPath("file"))
		require.Error(t, err, script)
		require.Contains(t, output, expectedMessage, script)
		f.requireText("file", "previous")
	}
}

func TestPutSavesCompleteInput(t *testing.T) {
	f := newFixture(t)
	for expected, script := range map[string]string{
		"file":    `printf file > "$2/input"; "$0" put - "$1" < "$2/input"`,
		"sized":   `printf sized | "$0" put --size 5 - "$1"`,
		"":        `"$0" put --size 0 - "$1" < /dev/null`,
		"OUTPUT":  `"$0" put --command 'printf output | tr a-z A-Z' "$1"`,
		"relayed": `printf relayed | "$0" put - "$1"`,
		"ignored": `setsid -w "$0" put --command 'trap "" USR1; kill -USR1 0; printf ignored' "$1"`,
	} {
		output, err := f.runScript(script, f.getPath("file"), t.TempDir())
		require.NoError(t, err, "%s: %s", script, output)
		f.requireText("file", expected)
	}
}

func TestPutSavesNothingAfterASignalToThePipeline(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "previous")
	for _, signal := range []string{"TERM", "USR1", "XFSZ", "PIPE", "PROF", "40"} {
		// The write exceeds the capacity of the pipe, so put is reading at the signal.
		output, err := f.runScript(`setsid -w sh -c 'trap : "$2"; `+
			`(head -c 4M /dev/zero; kill -"$2" 0) | "$0" put - "$1"' "$0" "$@"`, f.getPath("file"), signal)
		require.Error(t, err, signal)
		require.Contains(t, output, "vulcan: ", signal)
		f.requireText("file", "previous")
	}
}
