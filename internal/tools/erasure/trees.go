package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

const problemUnmatchedKey = `it opens no target of "vulcan mirror status", so its mirror was not searched; ` +
	"push to that mirror, or omit the key if the mirror is destroyed"

// tree is a snapshot in the cluster or at a mirror's target.
type tree struct {
	// holder has a reason once the tree is known to be one.
	holder   Holder
	readNode snapshottree.NodeReader
	root     *snapshotpb.Entry
	// series is 0 for a snapshot of another cluster.
	series uint64
	// formerDirectory is 0 unless a restore of a backup has left it unknown whether the tree is of that directory.
	formerDirectory uint64
	path            string
	timeNs          int64
	// target is nil in the cluster.
	target *target.Target
}

// treeSet has all snapshots that can be read.
type treeSet struct {
	trees   []*tree
	series  []snapshot.LocatedSeries
	targets map[string]*target.Target
	// targetErrors has the other locations.
	targetErrors map[string]error
}

func (e *Erasure) listTrees(ctx context.Context) (_ *treeSet, err error) {
	set := &treeSet{targets: make(map[string]*target.Target), targetErrors: make(map[string]error)}
	set.series, err = snapshot.LocateAllSeries(ctx, e.tree)
	for _, series := range set.series {
		for _, listed := range series.Snapshots {
			// With the series, the action fails if another directory gets the path first.
			action := fmt.Sprintf(`run "vulcan snapshot delete %s %s"`,
				quoteArgument(series.PresentPath), quoteArgument(fmt.Sprint(series.Directory, "/", listed.Name)))
			set.trees = append(set.trees, &tree{
				holder:   Holder{Kind: "snapshot", Name: series.PresentPath + " " + listed.Name, Action: action},
				readNode: snapshot.NewStore(e.core).ReadNode, root: listed.Root,
				series: series.Directory, path: string(series.Path), timeNs: listed.TimeNs,
			})
		}
		for _, record := range series.Mirrors {
			if set.targets[record.Location] == nil {
				set.targetErrors[record.Location] = e.addTarget(ctx, set, record)
			}
		}
	}
	return set, err
}

var plainArgumentPattern = regexp.MustCompile(`^[\w./-]+$`)

// quoteArgument makes argument one word of a shell command.
func quoteArgument(argument string) string {
	if plainArgumentPattern.MatchString(argument) {
		return argument
	}
	return "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
}

func (e *Erasure) addTarget(ctx context.Context, set *treeSet, record *snapshotpb.Mirror) (err error) {
	var opened *target.Target
	for _, keyFile := range append([]string{record.KeyFile}, e.options.KeyFiles...) {
		if opened, err = target.Open(ctx, target.Options{Location: record.Location, KeyFile: keyFile}); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	roots, err := mirror.ListRoots(ctx, opened)
	for _, root := range roots {
		if err = cmp.Or(err, root.Err); err != nil {
			break
		}
		added := &tree{readNode: mirror.NewNodeReader(opened), root: root.Snapshot.Root, path: string(root.Path)}
		added.timeNs = root.Snapshot.TimeNs
		added.target, added.holder = opened, Holder{
			Kind: "mirror", Name: fmt.Sprintf("%s: %s %s", record.Location, root.Path, root.Snapshot.Name),
			Action: "delete " + root.ID + " with \"vulcan mirror delete\"",
		}
		if root.ClusterId == e.Receipt.ClusterID {
			added.series, added.formerDirectory = root.Series, root.GetFormerDirectory()
		}
		set.trees = append(set.trees, added)
	}
	if err == nil {
		set.targets[record.Location] = opened
	}
	return err
}

// addUnmatchedKeyFiles adds a problem for each given key that opens no recorded target, because its own target was
// not searched. The restore of a backup loses the records of later pushes.
func (e *Erasure) addUnmatchedKeyFiles(ctx context.Context, set *treeSet) {
	locations := slices.Collect(maps.Keys(set.targets))
	for _, keyFile := range e.options.KeyFiles {
		if !slices.ContainsFunc(locations, func(location string) bool {
			_, err := target.Open(ctx, target.Options{Location: location, KeyFile: keyFile})
			return err == nil
		}) {
			e.Receipt.Outcomes = append(e.Receipt.Outcomes, Outcome{"key file", keyFile, problemUnmatchedKey})
		}
	}
}

// listSuffixes returns the erased paths that a snapshot of directory from timeNs may have. They include those that
// led through the directory only later, because the same file may have had another path then.
func (e *Erasure) listSuffixes(directory uint64, directoryPath string, timeNs int64) []pathSuffix {
	known := e.suffixes[directory]
	suffixes := slices.DeleteFunc(slices.Clone(known), func(found pathSuffix) bool { return found.endNs < timeNs })
	for _, path := range e.Receipt.RawPaths {
		suffix, isBelow := strings.CutPrefix(string(path), strings.TrimSuffix(directoryPath, "/")+"/")
		if isBelow && !slices.ContainsFunc(known, func(found pathSuffix) bool { return found.path == string(path) }) {
			suffixes = append(suffixes, pathSuffix{path: string(path), suffix: suffix})
		}
	}
	return suffixes
}

// addVersionsOfTrees adds the hashes of the files that the trees have at the erased paths. A tree from after the
// removal of the names has other files there.
func (e *Erasure) addVersionsOfTrees(ctx context.Context, set *treeSet) {
	recordedPaths := make(map[uint64]string)
	for _, series := range set.series {
		recordedPaths[series.Directory] = string(series.Path)
	}
	for _, current := range set.trees {
		if until := e.Receipt.NamedUntil; !until.IsZero() && current.timeNs > until.UnixNano() {
			continue
		}
		suffixes := e.listSuffixes(current.series, current.path, current.timeNs)
		// A target lists the snapshots of a renamed directory under its new path.
		if recordedPath := recordedPaths[current.series]; recordedPath != "" && recordedPath != current.path {
			suffixes = append(suffixes, e.listSuffixes(current.series, recordedPath, current.timeNs)...)
		}
		if current.formerDirectory != 0 {
			suffixes = append(suffixes, e.listSuffixes(current.formerDirectory, current.path, current.timeNs)...)
		}
		for _, suffix := range suffixes {
			if err := e.addVersion(ctx, current, suffix); err != nil {
				current.holder.Reason = fmt.Sprintf("it cannot be read: %v", err)
			}
		}
	}
}

func (e *Erasure) addVersion(ctx context.Context, current *tree, suffix pathSuffix) (err error) {
	entry := current.root
	for name := range strings.SplitSeq(suffix.suffix, "/") {
		if !entry.IsDirectory() {
			return nil
		}
		if entry, err = snapshottree.Entries.FindItem(ctx, current.readNode, entry, []byte(name)); entry == nil {
			return err
		}
	}
	if entry.IsDirectory() {
		return nil
	}
	current.holder.Reason = reasonPath
	e.recordMatch(suffix.path)
	for extent, err := range snapshottree.Extents.ReadItems(ctx, current.readNode, entry, nil) {
		if err != nil {
			return err
		}
		e.hashes[block.Hash(extent.Hash)] = true
	}
	return nil
}

// addTreeHolders takes the series whose marks include one of the hashes.
func (e *Erasure) addTreeHolders(ctx context.Context, set *treeSet, hasBlocks map[uint64]bool) error {
	isTargetClean := make(map[*target.Target]bool)
	for location, opened := range set.targets {
		isFound, err := e.findBlockAtTarget(ctx, opened)
		isTargetClean[opened], set.targetErrors[location] = !isFound, err
	}
	isTargetListed := make(map[*target.Target]bool)
	var cleanTree *tree
	for _, current := range set.trees {
		mayHaveBlocks := current.target == nil && hasBlocks[current.series] ||
			current.target != nil && !isTargetClean[current.target]
		if current.holder.Reason == "" && mayHaveBlocks {
			if current.holder.Reason = e.searchTree(ctx, cleanTree, current); current.holder.Reason == "" {
				cleanTree = current
			}
		}
		if current.holder.Reason != "" {
			isTargetListed[current.target] = true
			e.addHolder(current.holder)
		}
	}
	for _, series := range set.series {
		isAffected := hasBlocks[series.Directory] || len(e.listSuffixes(series.Directory, string(series.Path), 0)) > 0
		if hasBlocks[series.Directory] && !slices.ContainsFunc(set.trees, func(current *tree) bool {
			return current.target == nil && current.series == series.Directory && current.holder.Reason != ""
		}) {
			e.addHolder(Holder{
				"series", series.PresentPath, "a running or interrupted snapshot command holds blocks of the file",
				"wait for it, or create and delete a snapshot of the directory",
			})
		}
		for _, record := range series.Mirrors {
			if opened := set.targets[record.Location]; opened == nil || !isTargetListed[opened] {
				e.addMirrorResult(record, isAffected, isTargetClean[opened], set.targetErrors[record.Location])
			}
		}
	}
	return context.Cause(ctx)
}

// addMirrorResult takes a mirror none of whose snapshots is a holder. One that cannot be read stops the erasure
// only if its series isAffected.
func (e *Erasure) addMirrorResult(record *snapshotpb.Mirror, isAffected, isClean bool, readErr error) {
	holder, outcome := Holder{Kind: "mirror", Name: record.Location}, Outcome{Kind: "mirror", Name: record.Location}
	switch {
	case readErr != nil && isAffected:
		holder.Reason = fmt.Sprintf("it cannot be read: %v", readErr)
		holder.Action = "give its key with --key-file, or destroy it and run \"vulcan mirror forget\""
	case readErr != nil:
		outcome.Problem = readErr.Error()
	case isAffected && record.ActiveSnapshot != "":
		holder.Reason, holder.Action = "a push is running or was interrupted", "let a push finish"
	case !isClean:
		holder.Reason, holder.Action = reasonBlocks, "run \"vulcan mirror delete\" without a name"
	}
	if holder.Reason != "" {
		e.addHolder(holder)
	} else if !slices.Contains(e.Receipt.Outcomes, outcome) {
		e.Receipt.Outcomes = append(e.Receipt.Outcomes, outcome)
	}
}

func (e *Erasure) findBlockAtTarget(ctx context.Context, opened *target.Target) (bool, error) {
	for hash := range e.hashes {
		if isFound, err := opened.HasBlock(ctx, hash); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}

var errBlockFound = errors.New(reasonBlocks)

// searchTree returns the reason why current is a holder, or "". It skips what current shares with cleanTree,
// which may be nil.
func (e *Erasure) searchTree(ctx context.Context, cleanTree, current *tree) string {
	var cleanRoot *snapshotpb.Entry
	if cleanTree != nil && cleanTree.target == current.target {
		cleanRoot = cleanTree.root
	}
	err := snapshottree.VisitNewBlocks(ctx, current.readNode, cleanRoot, current.root,
		func(_ context.Context, reference *snapshotpb.BlockReference) error {
			if e.hashes[block.Hash(reference.Hash)] {
				return errBlockFound
			}
			return nil
		})
	switch {
	case err == nil:
		return ""
	case errors.Is(err, errBlockFound):
		return reasonBlocks
	}
	return fmt.Sprintf("it cannot be read: %v", err)
}
