// Package usage sums trees by directory, owner and age. A scan stores the sums of large directories in a report, so
// that a query reads one row of that, or walks a small tree.
package usage

import (
	"cmp"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxPartCount bounds each list of named parts. The smallest ones are left out.
const maxPartCount = 1000

// AgeLimitDays has the upper limits of all classes of age but the last.
var AgeLimitDays = [...]int{1, 7, 30, 90, 365, 1095}

// Totals counts inodes of all types, and the bytes of regular files without holes. A file counts at one of its names.
type Totals struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
}

func (t *Totals) add(other Totals) { t.Files, t.Bytes = t.Files+other.Files, t.Bytes+other.Bytes }

// Part is a tree below a directory. Its relative path is bytes, because it need not be UTF-8.
type Part struct {
	Path []byte
	Totals
}

// AgeTotals has one element for each of AgeLimitDays, and one for the rest.
type AgeTotals [len(AgeLimitDays) + 1]Totals

func (a *AgeTotals) addInode(age time.Duration, inode Totals) {
	class, _ := slices.BinarySearch(AgeLimitDays[:], int(age/(24*time.Hour))+1)
	a[class].add(inode)
}

// Summary describes a tree, with its top directory.
type Summary struct {
	// Time is when the walk began, and what ages are counted from.
	Time time.Time
	Totals
	// Subdirectories is sorted by bytes, largest first.
	Subdirectories []Part
	Owners         map[uint32]Totals
	// ByAccess omits Sealed, whose reads are not recorded. SealedTrees has their top directories.
	ByModification, ByAccess AgeTotals
	Sealed                   Totals
	SealedTrees              []Part
	// UnreadableCount is the number of directories whose contents are missing, for lack of permission.
	UnreadableCount int64
}

func (s *Summary) addInode(attributes *namespacepb.Attributes) {
	inode := Totals{Files: 1, Bytes: int64(attributes.AllocatedBytes)}
	s.add(inode)
	s.addOwner(attributes.Uid, inode)
	s.ByModification.addInode(s.Time.Sub(time.Unix(0, attributes.MtimeNs)), inode)
	if attributes.Seal != nil {
		s.Sealed.add(inode)
	} else {
		s.ByAccess.addInode(s.Time.Sub(time.Unix(0, attributes.AtimeNs)), inode)
	}
}

func (s *Summary) addOwner(uid uint32, added Totals) {
	if s.Owners == nil {
		s.Owners = make(map[uint32]Totals)
	}
	added.add(s.Owners[uid])
	s.Owners[uid] = added
}

func (s *Summary) addSubdirectory(name string, child *Summary) {
	s.add(child.Totals)
	s.Sealed.add(child.Sealed)
	s.UnreadableCount += child.UnreadableCount
	for uid, totals := range child.Owners {
		s.addOwner(uid, totals)
	}
	for class := range s.ByAccess {
		s.ByModification[class].add(child.ByModification[class])
		s.ByAccess[class].add(child.ByAccess[class])
	}
	s.Subdirectories = append(s.Subdirectories, Part{[]byte(name), child.Totals})
	for _, tree := range child.SealedTrees {
		if tree.Path = slices.Concat([]byte(name+"/"), tree.Path); tree.Path[len(tree.Path)-1] == '/' {
			tree.Path = []byte(name)
		}
		s.SealedTrees = append(s.SealedTrees, tree)
	}
	if max(len(s.Subdirectories), len(s.SealedTrees)) >= 2*maxPartCount {
		s.keepLargestParts()
	}
}

func (s *Summary) keepLargestParts() {
	for _, parts := range []*[]Part{&s.Subdirectories, &s.SealedTrees} {
		slices.SortFunc(*parts, func(a, b Part) int {
			return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(b.Files, a.Files), slices.Compare(a.Path, b.Path))
		})
		*parts = (*parts)[:min(len(*parts), maxPartCount)]
	}
}
