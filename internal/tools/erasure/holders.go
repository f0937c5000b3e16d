package erasure

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	// maxRequestNumbers keeps a request with marks or inodes far below rpc.MaxMessageBytes.
	maxRequestNumbers = 1 << 16

	reasonBlocks = "it has blocks of the file"
	reasonPath   = "it has a version of the path"

	problemUnmatched = "no file has this path in the tree, its history or a snapshot; check its spelling, " +
		"since the copies and open handles of a file that has left history cannot be found"
	problemReturned = "a restored backup has another file that had this path before the erasure; erase the path " +
		"again or, if that file is unrelated, rename it and wait until that history expires; then resume"
)

// references is what all shards have for some marks or inodes.
type references struct {
	mu                        sync.Mutex
	inodes, backupIDs, series map[uint64]bool
	names                     []*shardpb.FoundName
}

func addToSet(set map[uint64]bool, values []uint64) {
	for _, value := range values {
		set[value] = true
	}
}

// ListHolders sets the holders in the receipt, and adds the hashes and the deleted copies that it finds.
// It reads the metadata of all files, and changes nothing.
func (e *Erasure) ListHolders(ctx context.Context) error {
	e.options.ReportStep("Searching for other holders")
	e.Receipt.Holders, e.Receipt.Outcomes, e.directoryPaths = []Holder{}, []Outcome{}, make(map[uint64]string)
	for _, file := range e.Receipt.Files {
		contents, err := e.readFileBlocks(ctx, file.Inode)
		if err != nil {
			return err
		}
		for _, hash := range contents.Hashes {
			e.hashes[block.Hash(hash)] = true
		}
	}
	trees, err := e.listTrees(ctx)
	if err != nil {
		return err
	}
	e.addVersionsOfTrees(ctx, trees)
	e.addUnmatchedKeyFiles(ctx, trees)
	for _, raw := range e.Receipt.UnmatchedPaths {
		e.Receipt.Outcomes = append(e.Receipt.Outcomes, Outcome{"path", string(raw), problemUnmatched})
	}
	e.Receipt.Hashes = []string{}
	var marks []uint64
	for _, hash := range e.listHashes() {
		e.Receipt.Hashes = append(e.Receipt.Hashes, hash.String())
		marks = append(marks, uint64(placement.GetMark(hash)))
	}
	slices.Sort(marks)
	found, err := e.findReferences(ctx, marks, nil)
	if err == nil {
		err = e.addFileHolders(ctx, found.inodes)
	}
	if err == nil {
		err = e.addReturnedFiles(ctx)
	}
	if err == nil {
		err = e.addBackupHolders(ctx, found.backupIDs)
	}
	if err == nil {
		err = e.addTreeHolders(ctx, trees, found.series)
	}
	return cmp.Or(err, context.Cause(ctx))
}

// addReturnedFiles adds a problem for each path at which a later restore has brought back a file that is not erased.
// Before the erasure, that file was either replaced or renamed, and the restored cluster cannot tell which.
func (e *Erasure) addReturnedFiles(ctx context.Context) error {
	startNs := e.Receipt.StartTime.UnixNano()
	if e.clusterMap.Record().GetRestoredNs() <= startNs {
		return nil
	}
	found := &Receipt{RawPaths: e.Receipt.RawPaths}
	_, err := newErasure(ctx, e.tree, found, e.options, startNs)
	erased := e.listInodes()
	for _, file := range found.Files {
		outcome := Outcome{"file", file.Path, problemReturned}
		if !slices.Contains(erased, file.Inode) && !slices.Contains(e.Receipt.Outcomes, outcome) {
			e.Receipt.Outcomes = append(e.Receipt.Outcomes, outcome)
		}
	}
	return err
}

func (e *Erasure) addHolder(holder Holder) {
	if !slices.Contains(e.Receipt.Holders, holder) {
		e.Receipt.Holders = append(e.Receipt.Holders, holder)
	}
}

func (e *Erasure) readFileBlocks(ctx context.Context, inode uint64) (*shardpb.ListFileBlocksResponse, error) {
	shard := e.core.Control.GetMap().GetShard(ids.Inode(inode).Slot())
	for all := new(shardpb.ListFileBlocksResponse); ; {
		page, err := leaderclient.Call(ctx, e.core.Control.GetRouter(), shard, shardpb.ListFileBlocks,
			&shardpb.ListFileBlocksRequest{Inode: inode, Cursor: all.Cursor})
		if err != nil {
			return nil, fmt.Errorf("list the blocks of inode %d: %w", inode, err)
		}
		if page.Hashes, all = append(all.Hashes, page.Hashes...), page; len(page.Cursor) == 0 {
			return all, nil
		}
	}
}

// findReferences takes ascending marks and inodes.
func (e *Erasure) findReferences(ctx context.Context, marks, inodes []uint64) (*references, error) {
	found := &references{inodes: map[uint64]bool{}, backupIDs: map[uint64]bool{}, series: map[uint64]bool{}}
	return found, e.core.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		for chunk := range slices.Chunk(marks, maxRequestNumbers) {
			if err := e.searchShard(ctx, shard, chunk, nil, found); err != nil {
				return err
			}
			held, err := leaderclient.Call(ctx, e.core.Control.GetRouter(), shard, shardpb.FindHeldMarks,
				&shardpb.FindHeldMarksRequest{Group: uint32(shard), Marks: chunk})
			if err != nil {
				return err
			}
			found.mu.Lock()
			addToSet(found.backupIDs, held.BackupIds)
			addToSet(found.series, held.Series)
			found.mu.Unlock()
		}
		for chunk := range slices.Chunk(inodes, maxRequestNumbers) {
			if err := e.searchShard(ctx, shard, nil, chunk, found); err != nil {
				return err
			}
		}
		return nil
	})
}

func (e *Erasure) searchShard(ctx context.Context, shard ids.GroupID, marks, inodes []uint64, found *references) error {
	for cursor := []byte(nil); ; {
		page, err := leaderclient.Call(ctx, e.core.Control.GetRouter(), shard, shardpb.FindReferences,
			&shardpb.FindReferencesRequest{Group: uint32(shard), Cursor: cursor, Marks: marks, Inodes: inodes})
		if err != nil {
			return fmt.Errorf("search shard %d: %w", shard, err)
		}
		found.mu.Lock()
		addToSet(found.inodes, page.Inodes)
		found.names = append(found.names, page.Names...)
		found.mu.Unlock()
		if cursor = page.Cursor; len(cursor) == 0 {
			return nil
		}
	}
}

// addFileHolders takes the inodes that have any of the hashes. It also sets e.names.
func (e *Erasure) addFileHolders(ctx context.Context, inodes map[uint64]bool) error {
	erased := e.listInodes()
	addToSet(inodes, erased)
	sorted := slices.AppendSeq(slices.Collect(maps.Keys(inodes)), maps.Keys(e.movedInodes))
	slices.Sort(sorted)
	sorted = slices.Compact(sorted)
	found, err := e.findReferences(ctx, nil, sorted)
	if err != nil {
		return err
	}
	slices.SortFunc(found.names, func(a, b *shardpb.FoundName) int { return cmp.Compare(b.EndNs, a.EndNs) })
	namesByInode := make(map[uint64][]*shardpb.FoundName)
	for _, name := range found.names {
		namesByInode[name.Inode] = append(namesByInode[name.Inode], name)
	}
	e.names = nil
	for _, inode := range sorted {
		presentPaths, formerPaths, err := e.findPaths(ctx, namesByInode[inode])
		_, isErased := slices.BinarySearch(erased, inode)
		if err == nil && !isErased {
			formerPaths = append(formerPaths, fmt.Sprintf("(inode %d)", inode))
			if inodes[inode] {
				isErased, err = e.addOtherFile(ctx, inode, presentPaths, formerPaths[0])
			} else {
				e.addHolder(Holder{
					"moved file", slices.Concat(presentPaths, formerPaths)[0],
					fmt.Sprintf("the history of %q lists it, from before a directory's rename", e.movedInodes[inode]),
					"erase it too, or wait until that history expires",
				})
			}
		}
		if err != nil {
			return err
		}
		if !isErased {
			continue
		}
		e.names = append(e.names, namesByInode[inode]...)
		if err := e.addNameHolders(ctx, inode, presentPaths); err != nil {
			return err
		}
	}
	return nil
}

// addNameHolders lists those present paths of an erased inode that the erasure will not or cannot remove.
func (e *Erasure) addNameHolders(ctx context.Context, inode uint64, paths []string) error {
	for _, path := range paths {
		if !slices.ContainsFunc(e.Receipt.RawPaths, func(raw []byte) bool { return string(raw) == path }) {
			e.addHolder(Holder{"name", path, "it is another name of the file", "remove it, or erase it too"})
		}
		if state, err := e.core.Meta.GetState(ctx, ids.Inode(inode)); err != nil {
			return err
		} else if state.Attributes.Seal != nil {
			e.addHolder(Holder{"seal", path, "it is in a sealed tree", `run "vulcan unseal" on the tree's root`})
		}
	}
	return nil
}

func (e *Erasure) findPaths(ctx context.Context, names []*shardpb.FoundName) (present, former []string, _ error) {
	for _, name := range names {
		switch path, err := e.findNamePath(ctx, name); {
		case err != nil:
			return nil, nil, err
		case name.IsFormer:
			former = append(former, path)
		default:
			present = append(present, path)
		}
	}
	return present, former, nil
}

// addOtherFile makes an inode a holder, or else an erased file if it is deleted and has no other blocks.
func (e *Erasure) addOtherFile(
	ctx context.Context, inode uint64, presentPaths []string, formerPath string,
) (isErased bool, _ error) {
	for _, path := range presentPaths {
		e.addHolder(Holder{"file", path, "it or its history has blocks of the file", "remove it, or erase it too"})
	}
	if len(presentPaths) > 0 {
		return false, nil
	}
	contents, err := e.readFileBlocks(ctx, inode)
	if err != nil || contents.IsReclaimed {
		return false, err
	}
	isOther := func(hash []byte) bool { return !e.hashes[block.Hash(hash)] }
	if contents.LinkCount > 0 || slices.ContainsFunc(contents.Hashes, isOther) {
		e.addHolder(Holder{
			"deleted file", formerPath, "its history has blocks of the file, and others",
			"erase it too, or wait until its history expires",
		})
		return false, nil
	}
	e.addFile(File{Inode: inode, Path: formerPath, IsCopy: true})
	return true, nil
}

// addBackupHolders cannot read the backups' files, so it lists each one from a time when a name may have existed.
func (e *Erasure) addBackupHolders(ctx context.Context, hasBlocks map[uint64]bool) error {
	holds, err := e.core.Control.ListBackupHolds(ctx)
	for _, id := range slices.Sorted(maps.Keys(holds)) {
		name, instant := backuppb.FormatID(id), time.Unix(0, holds[id][0].TimeNanoseconds)
		action := fmt.Sprintf(`delete its file, and run "vulcan backup release %s"`, name)
		holder := Holder{"backup", name, reasonBlocks, action}
		if !hasBlocks[id] {
			holder.Reason = "it may have a version of the path"
			until := e.Receipt.NamedUntil
			if instant.Before(e.Receipt.NamedSince) || !until.IsZero() && instant.After(until) {
				continue
			}
		}
		e.addHolder(holder)
	}
	return err
}
