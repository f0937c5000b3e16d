package posix

import (
	"fmt"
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
		sysread B, my $content, 1;
		syswrite A, "aaa";
		sysseek B, 0, 0;
		syswrite B, "b";
		syswrite STDOUT, "\n"; <STDIN>;
		open C, "<", $ARGV[0] or die $!;
		print_content($_) for *A, *B, *C;
		close $_ or die $! for *C, *A, *B;`
	for _, c := range []struct{ commandName, expectedOutput, expectedContent string }{
		{"postgres", "baa. baa. baa. ", "baa."},
		{"postmaster", "baa. baa. baa. ", "baa."},
		{"other", "aaa. b... .... ", "b..."},
	} {
		a, b := f.getPaths(c.commandName)
		saveFile(t, b, "....")
		resume := startJob(t, t.TempDir(),
			fmt.Sprintf(`ln -s "$(command -v perl)" %s; ./%[1]s -e '%s' '%s'`, c.commandName, script, a))
		require.Equal(t, "....", loadFile(t, a), "another program must see the saved version")
		require.Equal(t, c.expectedOutput, resume(), c.commandName)
		require.Equal(t, c.expectedContent, loadFile(t, b), c.commandName)
	}
}
