package contract

import (
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// listUnpublishedRevisions returns those of the file, oldest first.
func (f fixture) listUnpublishedRevisions() []client.Revision {
	revisions, err := f.observer.History(f.Context(), f.directory+"/"+fileName)
	require.NoError(f, err)
	return slices.DeleteFunc(revisions, func(r client.Revision) bool { return r.Status != client.RevisionUnpublished })
}

func (f fixture) loadRevision(revision client.Revision) string {
	path := f.directory + "/" + revision.ID
	_, err := f.observer.Restore(f.Context(), f.directory+"/"+fileName,
		client.RestoreOptions{Revision: revision.ID, Destination: path})
	require.NoError(f, err)
	content, err := f.observer.ReadFile(f.Context(), path)
	require.NoError(f, err)
	return string(content)
}

// requireFailedCall makes a call that must give EIO.
func (d descriptor) requireFailedCall(c call) {
	c.FileID = d.id
	require.Contains(d.actor.t, d.actor.execute(c).Error, syscall.EIO.Error(), c.Operation)
}

// requireUnpublishedRevision requires that the file has only one, with the bytes expected.
func (f fixture) requireUnpublishedRevision(expected string) {
	revisions := f.listUnpublishedRevisions()
	require.Len(f, revisions, 1)
	f.requireOneOf([]string{expected}, f.loadRevision(revisions[0]))
}

func testFailedSaveIsInHistory(f fixture) {
	f.a.saveFile("0000")
	stale := f.a.openFile(os.O_RDWR).writeAt(1, "aa")
	f.b.saveFile("bbbb")
	stale.requireFailedCall(call{Operation: "sync"})
	require.Len(f, f.listUnpublishedRevisions(), 1)
	stale.requireFailedCall(call{Operation: "pwrite", Data: "a"})
	stale.requireFailedSave()
	f.requireUnpublishedRevision("0aa0")
	require.Equal(f, "bbbb", f.a.loadFile())
}

func testFailedSaveWithManyExtentsIsInHistory(f fixture) {
	const extentCount = namespacepb.MaxCommitExtents + 10
	f.a.saveFile(strings.Repeat("00", extentCount))
	stale := f.a.openFile(os.O_WRONLY)
	for index := range int64(extentCount) {
		stale.writeAt(2*index, "a")
	}
	f.b.saveFile("b")
	stale.requireFailedSave()
	f.requireUnpublishedRevision(strings.Repeat("a0", extentCount))
}

// The mount refuses this save itself, without a commit.
func testSaveThatWouldDropAnAppendIsInHistory(f fixture) {
	f.a.saveFile("0000")
	rewriter := f.a.openFile(os.O_WRONLY|os.O_TRUNC).writeAt(0, "aa")
	f.a.openFile(os.O_WRONLY | os.O_APPEND).writeText("z").closeFile()
	rewriter.requireFailedCall(call{Operation: "sync"})
	rewriter.requireFailedCall(call{Operation: "pwrite", Data: "a", Offset: 2})
	rewriter.requireFailedSave()
	f.requireUnpublishedRevision("aa")
	require.Equal(f, "0000z", f.b.loadFile())
}
