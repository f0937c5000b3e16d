package fsck

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// fakeNamespace has its inodes on shard 1 and its entries on shard 2.
type fakeNamespace struct {
	inodes  map[uint64]*namespacepb.ScannedInode
	entries map[string]*namespacepb.ScannedEntry
}

func (n *fakeNamespace) listShards() []ids.GroupID { return []ids.GroupID{1, 2} }

func (n *fakeNamespace) scanInodes(
	_ context.Context, shard ids.GroupID, visit func(*namespacepb.ScannedInode) error,
) error {
	for _, inode := range n.inodes {
		if shard == 1 {
			if err := visit(inode); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *fakeNamespace) scanEntries(_ context.Context, shard ids.GroupID, visit func(*namespacepb.ScannedEntry)) error {
	for _, entry := range n.entries {
		if shard == 2 {
			visit(entry)
		}
	}
	return nil
}

func (n *fakeNamespace) getInode(_ context.Context, inode ids.Inode) (*namespacepb.InodeState, error) {
	if scanned := n.inodes[uint64(inode)]; scanned != nil {
		return scanned.State, nil
	}
	return nil, syscall.ESTALE
}

func (n *fakeNamespace) addLink(parent uint64, name string, inode uint64, fileType uint32) {
	if n.inodes[inode] == nil {
		n.inodes[inode] = &namespacepb.ScannedInode{
			State: &namespacepb.InodeState{
				Attributes: &namespacepb.Attributes{Inode: inode, Mode: fileType}, Parent: parent,
			},
		}
	}
	n.inodes[inode].State.Attributes.LinkCount++
	if fileType == syscall.S_IFDIR {
		n.inodes[inode].State.Attributes.LinkCount++
	}
	if name == "" {
		return
	}
	n.entries[name] = &namespacepb.ScannedEntry{
		Directory: parent, Name: []byte(name), Entry: &namespacepb.Entry{Inode: inode, Type: fileType},
	}
	n.inodes[parent].EntryCount++
	if fileType == syscall.S_IFDIR {
		n.inodes[parent].State.Attributes.LinkCount++
	}
}

// newFakeNamespace returns /a (2), /a/b (3), /a/b/file (4), and inode 5 with two names.
func newFakeNamespace() *fakeNamespace {
	tree := &fakeNamespace{make(map[uint64]*namespacepb.ScannedInode), make(map[string]*namespacepb.ScannedEntry)}
	tree.addLink(1, "", 1, syscall.S_IFDIR)
	tree.addLink(1, "a", 2, syscall.S_IFDIR)
	tree.addLink(2, "b", 3, syscall.S_IFDIR)
	tree.addLink(3, "file", 4, syscall.S_IFREG)
	tree.addLink(1, "link1", 5, syscall.S_IFREG)
	tree.addLink(3, "link2", 5, syscall.S_IFREG)
	return tree
}

func scanFindings(t *testing.T, tree *fakeNamespace) (*structure, map[finding]bool) {
	structure, err := scanStructure(t.Context(), tree, func(*namespacepb.ScannedInode) error { return nil })
	require.NoError(t, err)
	return structure, structure.listFindings()
}

func TestIntactNamespaceHasNoFinding(t *testing.T) {
	structure, findings := scanFindings(t, newFakeNamespace())
	require.Empty(t, findings)
	require.Empty(t, structure.unbalanced)
}

func TestDamageIsReportedWithItsPath(t *testing.T) {
	for expected, damage := range map[string]func(*fakeNamespace){
		"/a/b/file: 1 entries of type 0100000 have no matching inode or link": func(n *fakeNamespace) {
			delete(n.inodes, 4)
		},
		"/link1: the link count is 2, but 1 entries name the inode": func(n *fakeNamespace) {
			delete(n.entries, "link2")
		},
		"<inode 2>: the directory has 0 names, expected 1": func(n *fakeNamespace) {
			delete(n.entries, "a")
		},
		"/a/b: the directory has no inode, but it has 1 names and 2 entries": func(n *fakeNamespace) {
			delete(n.inodes, 3)
		},
		"/a/b: the parent is inode 1, but the name is in inode 2": func(n *fakeNamespace) {
			n.inodes[3].State.Parent = 1
		},
		"/a: the entry count is 9, but the directory has 1 entries": func(n *fakeNamespace) {
			n.inodes[2].EntryCount = 9
		},
		"/: the link count is 9, but the directory has 1 subdirectories": func(n *fakeNamespace) {
			n.inodes[1].State.Attributes.LinkCount = 9
		},
		"<inode 3>/a/b/a: the directory is its own ancestor": func(n *fakeNamespace) {
			n.entries["a"].Directory, n.inodes[2].State.Parent = 3, 3
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			tree := newFakeNamespace()
			damage(tree)
			structure, findings := scanFindings(t, tree)
			problems, err := confirmFindings(t.Context(), tree, findings)
			require.NoError(t, err)
			require.NoError(t, assignPaths(t.Context(), tree, structure, problems))
			var lines []string
			for _, problem := range problems {
				lines = append(lines, problem.Path+": "+problem.Description)
			}
			require.Contains(t, lines, expected)
		})
	}
}

func TestChangeDuringScanIsNotDamage(t *testing.T) {
	changing := newFakeNamespace()
	delete(changing.entries, "link2")
	_, findings := scanFindings(t, changing)
	require.NotEmpty(t, findings)
	problems, err := confirmFindings(t.Context(), newFakeNamespace(), findings)
	require.NoError(t, err)
	require.Empty(t, problems)
}

// The scan meets the file under its old name and its new one, every time.
func TestContinuouslyRenamedFileIsNotDamage(t *testing.T) {
	t.Parallel()
	tree := &renamingNamespace{newFakeNamespace()}
	tree.addLink(1, "renamed", 4, syscall.S_IFREG)
	tree.inodes[4].State.Attributes.LinkCount = 1
	structure, err := scanStructure(t.Context(), tree, func(*namespacepb.ScannedInode) error { return nil })
	require.NoError(t, err)
	require.NotEmpty(t, structure.listFindings())
	problems, err := confirmFindings(t.Context(), tree, structure.listFindings())
	require.NoError(t, err)
	require.Empty(t, problems)
}

// renamingNamespace advances the ctime of inode 4 during each scan.
type renamingNamespace struct {
	*fakeNamespace
}

func (n *renamingNamespace) scanEntries(
	ctx context.Context, shard ids.GroupID, visit func(*namespacepb.ScannedEntry),
) error {
	n.inodes[4].State.Attributes.CtimeNs++
	return n.fakeNamespace.scanEntries(ctx, shard, visit)
}

func TestPartitionsAreCheckedAgainstTheirDirectory(t *testing.T) {
	tree := newFakeNamespace()
	tree.addLink(2, "", 6, syscall.S_IFDIR)
	tree.addLink(6, "job", 7, syscall.S_IFDIR)
	whole, partition := tree.inodes[2].State.Attributes, tree.inodes[6].State.Attributes
	whole.Partitions, partition.PartitionOf, tree.inodes[7].State.Parent = []uint64{6}, 2, 2
	structure, findings := scanFindings(t, tree)
	require.Empty(t, findings)
	require.Equal(t, "/a/", structure.getPathPrefix(6))

	whole.Partitions, partition.Uid = []uint64{6, 8}, 5
	_, findings = scanFindings(t, tree)
	require.Equal(t, map[finding]bool{
		{2, "partition 8 of the directory is missing"}:                                      true,
		{6, "the permissions or project of the partition differ from those of directory 2"}: true,
	}, findings)

	whole.Partitions = nil
	_, findings = scanFindings(t, tree)
	require.Contains(t, findings, finding{6, "the inode is a partition of directory 2, which does not list it"})
}
