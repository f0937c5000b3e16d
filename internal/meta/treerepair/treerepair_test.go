package treerepair_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// scenario has the root on Shards[0], and the directories a, b and c on the next three shards.
type scenario struct {
	*fixture
	client  *namespacetest.Client
	a, b, c uint64
}

func newScenario(t *testing.T) *scenario {
	return newScenarioWithFormat(t, version.NewestFormat)
}

func newScenarioWithFormat(t *testing.T, format version.Format) *scenario {
	s := &scenario{fixture: &fixture{Cluster: namespacetest.NewClusterWithFormat(t, 4, 0, format)}}
	s.client = s.NewClient()
	s.a = s.client.MakeDirectory(namespacetest.Root, "a", 1)
	s.b = s.client.MakeDirectory(namespacetest.Root, "b", 2)
	s.c = s.client.MakeDirectory(namespacetest.Root, "c", 3)
	s.client.CreateFile(s.a, "local")
	s.client.CreateFile(s.b, "local")
	for _, directory := range []uint64{s.a, s.b} {
		s.client.CreateFile(s.c, "temporary")
		s.renameEntry(s.c, "temporary", directory, "remote")
		s.client.MakeDirectory(directory, "empty", 3)
	}
	s.client.CreateFile(s.c, "linked")
	s.linkFile(s.c, "linked", s.a, "linked")
	s.renameEntry(s.c, "linked", s.b, "linked")
	s.Recover()
	return s
}

func (s *scenario) renameEntry(source uint64, sourceName string, destination uint64, destinationName string) {
	s.client.Mutate(namespacetest.NewRename(source, sourceName, destination, destinationName))
}

func (s *scenario) linkFile(source uint64, sourceName string, destination uint64, destinationName string) {
	entry, err := s.client.Lookup(source, sourceName)
	require.NoError(s.T, err)
	s.client.Mutate(&namespacepb.Link{
		Directory: destination, Name: []byte(destinationName), Entry: entry,
		SourceDirectory: source,
	})
}

func (s *scenario) removeEntry(directory uint64, name string, isDirectory bool) {
	s.client.Mutate(&namespacepb.Remove{Directory: directory, Name: []byte(name), IsDirectory: isDirectory})
}

// listPaths maps each path to its inode.
func (s *scenario) listPaths() map[string]uint64 {
	paths, client := make(map[string]uint64), namespacetest.NewPartitionClient(s.NewClient())
	var visitDirectory func(path string, directory uint64)
	visitDirectory = func(path string, directory uint64) {
		page, err := client.ReadDirectory(&namespacepb.ReadDirectoryRequest{Directory: directory})
		require.NoError(s.T, err)
		for _, child := range page.Entries {
			childPath := path + "/" + string(child.Name)
			if paths[childPath] = child.Entry.Inode; child.Entry.IsDirectory() {
				visitDirectory(childPath, child.Entry.Inode)
			}
		}
	}
	visitDirectory("", namespacetest.Root)
	return paths
}

// loseChange runs change, discards it on the shards whose bit is set in shardMask, and repairs the tree.
func (s *scenario) loseChange(shardMask int, change func(*scenario)) (before, after map[string]uint64) {
	before, snapshot := s.listPaths(), s.takeSnapshot()
	change(s)
	s.Recover()
	after = s.listPaths()
	for index, shard := range s.Shards {
		if shardMask>>index&1 != 0 {
			s.rollBackShard(shard, snapshot)
		}
	}
	s.repairTree()
	return before, after
}

func TestPartlyLostChangeIsAtomic(t *testing.T) {
	for name, change := range map[string]func(*scenario){
		"rename":                    func(s *scenario) { s.renameEntry(s.a, "local", s.b, "new") },
		"rename of a remote file":   func(s *scenario) { s.renameEntry(s.a, "remote", s.b, "new") },
		"rename of a hard link":     func(s *scenario) { s.renameEntry(s.a, "linked", s.c, "new") },
		"rename over a file":        func(s *scenario) { s.renameEntry(s.a, "local", s.b, "local") },
		"rename over a remote file": func(s *scenario) { s.renameEntry(s.a, "local", s.b, "remote") },
		"rename over a hard link":   func(s *scenario) { s.renameEntry(s.a, "local", s.b, "linked") },
		"rename of a directory":     func(s *scenario) { s.renameEntry(s.a, "empty", s.b, "new") },
		"rename over a directory":   func(s *scenario) { s.renameEntry(s.a, "empty", s.b, "empty") },
		"link":                      func(s *scenario) { s.linkFile(s.a, "remote", s.b, "new") },
		"unlink":                    func(s *scenario) { s.removeEntry(s.a, "remote", false) },
		"unlink of the older link":  func(s *scenario) { s.removeEntry(s.a, "linked", false) },
		"unlink of the newer link":  func(s *scenario) { s.removeEntry(s.b, "linked", false) },
		"mkdir":                     func(s *scenario) { s.client.MakeDirectory(s.a, "new", 2) },
		"rmdir":                     func(s *scenario) { s.removeEntry(s.a, "empty", true) },
		"exchange": func(s *scenario) {
			rename := namespacetest.NewRename(s.a, "remote", s.b, "empty")
			rename.Exchange = true
			s.client.Mutate(rename)
		},
	} {
		for shardMask := 2; shardMask < 16; shardMask += 2 {
			t.Run(fmt.Sprintf("%s/%04b", name, shardMask), func(t *testing.T) {
				s := newScenario(t)
				before, after := s.loseChange(shardMask, change)
				require.Contains(t, []map[string]uint64{before, after}, s.listPaths())
			})
		}
	}
}

func TestReplacementsByLostFilesAreUndone(t *testing.T) {
	s := newScenario(t)
	before, _ := s.loseChange(0b0010, func(s *scenario) {
		for range 2 {
			s.client.CreateFile(s.a, "temporary")
			s.renameEntry(s.a, "temporary", s.b, "local")
		}
	})
	s.reclaimHistory()
	s.CheckStructure()
	require.Equal(t, before, s.listPaths())
}

func TestFileReturnsBesideItsReusedName(t *testing.T) {
	s := newScenario(t)
	before, _ := s.loseChange(0b0100, func(s *scenario) {
		s.renameEntry(s.a, "local", s.b, "new")
		s.client.CreateFile(s.a, "local")
	})
	file := before["/a/local"]
	require.Equal(t, file, s.listPaths()[fmt.Sprint("/a/local.recovered-", file)])
}

func TestFileWithoutHistoryGoesToPrivateDirectory(t *testing.T) {
	s := newScenario(t)
	before, _ := s.loseChange(0b0100, func(s *scenario) {
		s.renameEntry(s.a, "local", s.b, "new")
		s.Recover()
		s.reclaimHistory()
	})
	file, paths := before["/a/local"], s.listPaths()
	require.Equal(t, file, paths[fmt.Sprint("/lost+found/recovered-", file)])
	require.EqualValues(t, 0o700, s.GetAttributes(paths["/lost+found"]).Mode&0o777)
}

func TestShardUnderRepairRefusesMutationsAndEarlierRepairs(t *testing.T) {
	s := newScenario(t)
	require.NoError(t, s.RepairStructure(t.Context(), &shardpb.RepairStructureRequest{Group: 2, Sequence: 2}))
	err := s.RepairStructure(t.Context(), &shardpb.RepairStructureRequest{Group: 2, Sequence: 1, IsComplete: true})
	require.True(t, fserr.Is(err, fserr.Conflict), "%v", err)
	_, err = s.client.SendOnce(s.client.NewRequest(&namespacepb.Remove{Directory: s.a, Name: []byte("local")}), nil)
	require.True(t, fserr.Is(err, fserr.Unavailable), "%v", err)
}

// loseUnlink loses the removal of /a/linked, and reports whether the file keeps /b/linked.
func (s *scenario) loseUnlink() (keepsOtherLink bool) {
	file, snapshot := s.listPaths()["/b/linked"], s.takeSnapshot()
	s.removeEntry(s.a, "linked", false)
	s.Recover()
	s.rollBackShard(s.Shards[1], snapshot)
	s.RaiseFormat()
	s.repairTree()
	paths := s.listPaths()
	require.Contains(s.T, []uint64{paths["/a/linked"], paths["/b/linked"]}, file)
	return paths["/b/linked"] == file
}

func TestLostUnlinkOfFormat2KeepsTheOtherLink(t *testing.T) {
	require.True(t, newScenarioWithFormat(t, version.Format2).loseUnlink())
}

func TestLostUnlinkOfFormat2WithoutHistoryKeepsTheOtherLink(t *testing.T) {
	s := newScenarioWithFormat(t, version.Format2)
	s.advanceEpoch(&namespacepb.AdvanceEpochRequest{Epoch: s.Shards[0].Machine.GetShardRecord().Epoch + 1})
	s.reclaimHistory()
	require.True(t, s.loseUnlink())
}

func TestLostUnlinkKeepsAllOtherLinks(t *testing.T) {
	for format := version.Format2; format <= version.NewestFormat; format++ {
		for seed := range *seedCount {
			t.Run(fmt.Sprintf("format=%d/seed=%d", format, seed), func(t *testing.T) {
				s, random := newScenarioWithFormat(t, format), rand.New(rand.NewPCG(seed, 0))
				type link struct {
					shardIndex int
					name       string
				}
				directories, links := []uint64{namespacetest.Root, s.a, s.b, s.c}, []link{{3, "file"}}
				s.client.CreateFile(s.c, "file")
				takeLink := func() link {
					index := random.IntN(len(links))
					taken := links[index]
					links = slices.Delete(links, index, index+1)
					return taken
				}
				for step := 0; step < int(seed%6) || len(links) < 2; step++ {
					source, added := takeLink(), link{random.IntN(len(directories)), fmt.Sprint(step)}
					from, to := directories[source.shardIndex], directories[added.shardIndex]
					switch choice := random.IntN(4); {
					case choice == 0 && len(links) > 0:
						s.removeEntry(from, source.name, false)
					case choice == 1:
						s.renameEntry(from, source.name, to, added.name)
						links = append(links, added)
					default:
						s.linkFile(from, source.name, to, added.name)
						links = append(links, source, added)
					}
				}
				s.Recover()
				removed, snapshot := takeLink(), s.takeSnapshot()
				s.removeEntry(directories[removed.shardIndex], removed.name, false)
				s.Recover()
				expectedPaths := s.listPaths()
				s.rollBackShard(s.Shards[removed.shardIndex], snapshot)
				s.RaiseFormat()
				s.repairTree()
				require.Subset(t, s.listPaths(), expectedPaths)
			})
		}
	}
}

func TestLostLinkKeepsAnEarlierLink(t *testing.T) {
	s := newScenario(t)
	s.linkFile(s.a, "local", s.b, "first")
	s.removeEntry(s.a, "local", false)
	s.linkFile(s.b, "first", s.a, "second")
	s.Recover()
	before, after := s.loseChange(0b0010, func(s *scenario) { s.linkFile(s.b, "first", s.b, "third") })
	require.Contains(t, []map[string]uint64{before, after}, s.listPaths())
}

func TestLostUnlinkKeepsALaterLink(t *testing.T) {
	s := newScenario(t)
	s.linkFile(s.a, "local", s.b, "first")
	s.Recover()
	_, after := s.loseChange(0b0100, func(s *scenario) {
		s.removeEntry(s.b, "first", false)
		s.linkFile(s.a, "local", s.c, "second")
	})
	require.Subset(t, s.listPaths(), after)
}

func TestLostRenameAfterALostUnlinkIsUndone(t *testing.T) {
	s := newScenario(t)
	s.linkFile(s.a, "local", s.b, "first")
	s.Recover()
	s.loseChange(0b0100, func(s *scenario) {
		s.removeEntry(s.b, "first", false)
		s.renameEntry(s.a, "local", s.b, "second")
	})
	paths := s.listPaths()
	require.Contains(t, paths, "/b/first")
	require.Equal(t, paths["/b/first"], paths["/a/local"])
}

// A link of /c/second whose removal is lost leaves the same records, and has the other name as its only one.
func TestPartlyLostRenameBeforeAChmodKeepsAndReportsBothNames(t *testing.T) {
	s := newScenario(t)
	file, mode := s.listPaths()["/a/local"], uint32(0o600)
	s.linkFile(s.a, "local", s.b, "first")
	s.removeEntry(s.a, "local", false)
	s.Recover()
	s.loseChange(0b0100, func(s *scenario) {
		s.renameEntry(s.b, "first", s.c, "second")
		s.client.Mutate(&namespacepb.SetAttributes{Inode: file, Changes: &namespacepb.AttributeChanges{Mode: &mode}})
	})
	paths := s.listPaths()
	require.Subset(t, paths, map[string]uint64{"/b/first": file, "/c/second": file})
	require.Contains(t, s.log.String(), `remove the obsolete names" paths="[/b/first /c/second]"`)
}
