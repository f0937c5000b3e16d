package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// SQLite applies any journal that it finds beside a database. A merge that added an
// old one to a newer database would roll back or corrupt committed transactions.

var errDatabaseExists = errors.New("its database exists and may be newer; restore this file by its own path if not")

// isTransactionEnd reports whether a database made the removal, which is then no deletion to undo.
func (r removal) isTransactionEnd() bool {
	_, isJournal := applications.CutSQLiteSuffix(r.path.String())
	return isJournal && r.isTemporary
}

// rejectOldJournals removes from spans, and reports, the journals whose databases exist in destination.
func (t *treeRestore) rejectOldJournals(
	ctx context.Context, spans []*namespacepb.NameSpan, source, destination treeclient.Node,
) []*namespacepb.NameSpan {
	return slices.DeleteFunc(spans, func(span *namespacepb.NameSpan) bool {
		name := string(span.Name)
		databaseName, isJournal := applications.CutSQLiteSuffix(name)
		// A directory that a dry run would create has no state.
		if !isJournal || span.Entry.IsDirectory() || destination.State.InodeState == nil {
			return false
		}
		_, err := t.Client.LookupEntry(ctx, destination.GetChild(databaseName).Entry)
		if errors.Is(err, syscall.ENOENT) {
			return false
		}
		if _, journalErr := t.Client.LookupEntry(ctx, destination.GetChild(name).Entry); journalErr != nil {
			t.addFailure(source.GetChild(name).Path.String(), cmp.Or(err, errDatabaseExists))
		}
		return true
	})
}
