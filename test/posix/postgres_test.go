package posix

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The script overwrites one range through two opens, as two backends do, and then reopens the file for
// reading, as CREATE DATABASE does.
func TestOnlyPostgresOpensShareAWorkingCopy(t *testing.T) {
	requirePrograms(t, "perl")
	f := newFixture(t, startCluster(t))
	const script = `
		sub print_content { sysseek $_[0], 0, 0; sysread $_[0], my $content, 9; print "$content " }
		open A, "+<", $ARGV[0] and open B, "+<", $ARGV[0] or die $!;
		print_content(*B);
		syswrite A, "aaa";
		syswrite B, "b";
		open C, "<", $ARGV[0] or die $!;
		print_content($_) for *A, *B, *C;
		close $_ or die $! for *C, *A, *B;`
	for _, c := range []struct{ commandName, expectedOutput, expectedContent string }{
		{"postgres", ".... baa. baa. baa. ", "baa."},
		{"postmaster", ".... baa. baa. baa. ", "baa."},
		{"other", ".... aaa. b... .... ", "b..."},
	} {
		a, b := f.getPaths(c.commandName)
		saveFile(t, b, "....")
		output := runShell(t, t.TempDir(), `ln -s "$(command -v perl)" "$1"; "./$1" -e "$2" "$3"`,
			c.commandName, script, a)
		require.Equal(t, c.expectedOutput, output, c.commandName)
		require.Equal(t, c.expectedContent, loadFile(t, b), c.commandName)
	}
}
