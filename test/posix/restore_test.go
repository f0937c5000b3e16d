package posix

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestRestoreReturnsTreeAsItWasBeforeItsDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	for name, deletion := range map[string]string{
		"recursive":   "rm -rf tree",
		"glob":        "rm -rf tree/*; ls tree; rmdir tree",
		"find-delete": "find tree -delete",
		"find-xargs":  `find tree -type f -print0 | xargs -0 rm; rm -r tree`,
		"renamed":     "mv tree trash; rm -r trash",
	} {
		t.Run(name, func(t *testing.T) {
			runShell(t, f.a, "mkdir "+name+"; cd "+name+`
				mkdir -p tree/a/b tree/empty; touch tree/database tree/a/1 tree/a/b/2 tree/withdrawn
				touch tree/journal tree/empty/lock; rm tree/journal tree/empty/lock; rm tree/withdrawn;`+deletion)
			result := f.RunCommand("restore", f.getNamespacePath(name+"/tree"))
			require.Equal(t, exitCodeOmitted, result.ExitCode, result.Stderr)
			require.Regexp(t, "(?s)omitted 1 entry .* withdrawn\n.* journal\n$", result.Stdout)
			require.ElementsMatch(t, []string{"database", "a/1", "a/b/2"}, findFiles(t, f.a+"/"+name+"/tree"))
		})
	}
}

const exitCodeOmitted = 3

func findFiles(t *testing.T, directory string) []string {
	return strings.Fields(runShell(t, directory, `find . -type f -printf '%P\n'`))
}

func TestRestoreReportsOmittedDeletions(t *testing.T) {
	runCases(t, startCluster(t),
		testReportedTimeUndoesDeletionBySeveralCommands,
		testJournalsAndInternalRenamesAreNotReported,
		testMergeAddsNoJournalToLiveDatabase,
	)
}

func testReportedTimeUndoesDeletionBySeveralCommands(t *testing.T, f fixture) {
	runShell(t, f.a, `mkdir -p tree/a tree/b; touch tree/moved tree/a/1 tree/b/2 tree/last
		mv tree/moved trash; rm trash; rm tree/a/1; rm -r tree/b; rm -r tree`)
	result := f.RunCommand("restore", f.getNamespacePath("tree"))
	require.Equal(t, exitCodeOmitted, result.ExitCode, result.Stderr)
	require.Equal(t, []string{"last"}, findFiles(t, f.a+"/tree"))

	match := regexp.MustCompile(`b/2\n.*a/1\n.* after (\S+), such as moved\n$`).FindStringSubmatch(result.Stdout)
	require.NotNil(t, match, result.Stdout)
	f.RequireCommand("restore", f.getNamespacePath("tree"), "--at", match[1], "--merge")
	require.ElementsMatch(t, []string{"moved", "a/1", "b/2", "last"}, findFiles(t, f.a+"/tree"))
}

func testJournalsAndInternalRenamesAreNotReported(t *testing.T, f fixture) {
	requirePrograms(t, "sqlite3")
	runShell(t, f.a, `mkdir -p tree/staging; touch tree/staging/part; mv tree/staging/part tree/output
		mv tree/staging tree/done; sqlite3 tree/database 'create table t(c); insert into t values (1)'; rm -r tree`)
	f.RequireCommand("restore", f.getNamespacePath("tree"))
	require.ElementsMatch(t, []string{"database", "output"}, findFiles(t, f.a+"/tree"))
}

func testMergeAddsNoJournalToLiveDatabase(t *testing.T, f fixture) {
	requirePrograms(t, "sqlite3")
	runShell(t, f.a, `touch sheet; sqlite3 database 'create table t(c); begin; insert into t values (1)' \
		'.system rm sheet' 'commit; insert into t values (2)'`)
	result := f.RunCommand("restore", f.getNamespacePath(""), "--merge")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "database-journal: its database exists")
	require.ElementsMatch(t, []string{"database", "sheet"}, findFiles(t, f.a))
	require.Equal(t, "2\n", runShell(t, f.a, `sqlite3 database 'select count(*) from t'`))
}
