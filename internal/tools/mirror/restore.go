package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// minResumedBlockBytes is the length from which asking the cluster for a block costs little beside its download.
const minResumedBlockBytes = 1 << 20

// FindNewestRoot returns the newest selected snapshot. It never substitutes an older one for an unreadable record.
// It returns a superseded one only if selector matches no other.
func FindNewestRoot(ctx context.Context, target Target, selector Selector) (Root, error) {
	roots, err := ListRoots(ctx, target)
	if err == nil {
		roots, err = selector.selectRoots(roots)
	}
	if err == nil {
		if slices.ContainsFunc(roots, func(root Root) bool { return root.Err == nil && !root.IsSuperseded }) {
			roots = slices.DeleteFunc(roots, Root.GetIsSuperseded)
		}
		err = checkSingleSource(roots)
	}
	if err != nil {
		return Root{}, err
	}
	newest := roots[len(roots)-1]
	if newest.Err != nil {
		return Root{}, fmt.Errorf("%w; select an older snapshot with --snapshot", newest.Err)
	}
	return newest, nil
}

// RestoreRoot copies root to destination, which must be absent or the empty root directory.
// It downloads no large block that the cluster has, so a repeated restore resumes. reportProgress may be nil.
func RestoreRoot(
	ctx context.Context, target Target, root Root, cluster *client.Client, destination string,
	reportProgress func(Totals),
) (client.CopyResult, error) {
	result, err := restoreTree(ctx, target, root, cluster, destination, reportProgress, snapshot.Source{})
	if isDamage(err) {
		err = fmt.Errorf("%w; --skip-damaged restores the other files", err)
	}
	return result, err
}

// DamagedEntry is a file that a restore has omitted, or a directory that lacks entries or its attributes.
type DamagedEntry struct {
	Path string
	Err  error
}

// RestoreIntactEntries is like RestoreRoot, but omits what needs a damaged block. destination must be absent.
// If an object is unreadable, it fails unless it has restored at least half of the files and of their bytes.
func RestoreIntactEntries(
	ctx context.Context, target Target, root Root, cluster *client.Client, destination string,
	reportProgress func(Totals),
) (result client.CopyResult, damaged []DamagedEntry, err error) {
	if path.Join("/", destination) == "/" {
		return result, nil, errors.New("a partial tree cannot replace the root directory; name a new directory")
	}
	var mu sync.Mutex
	var listErr error
	acceptLoss := func(path string, err error) bool {
		if !isDamage(err) {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if listErr == nil {
			_, listErr = target.ListRecords(ctx) // A target that is no longer mounted lacks every block.
		}
		damaged = append(damaged, DamagedEntry{path, err})
		return listErr == nil
	}
	checkCopy := func(fileCount, allocatedBytes uint64) error {
		index := slices.IndexFunc(damaged, func(entry DamagedEntry) bool { return isUnreadable(entry.Err) })
		if index < 0 || 2*fileCount >= root.Snapshot.FileCount && 2*allocatedBytes >= root.Snapshot.AllocatedBytes {
			return nil
		}
		return fmt.Errorf("only %d of %d files and %d of %d bytes are readable, expected at least half: %w", fileCount,
			root.Snapshot.FileCount, allocatedBytes, root.Snapshot.AllocatedBytes, damaged[index].Err)
	}
	source := snapshot.Source{AcceptLoss: acceptLoss, CheckCopy: checkCopy}
	result, err = restoreTree(ctx, target, root, cluster, destination, reportProgress, source)
	slices.SortFunc(damaged, func(a, b DamagedEntry) int { return strings.Compare(a.Path, b.Path) })
	return result, damaged, cmp.Or(listErr, err)
}

// restoreTree sets ReadNode and StoreBlock of source.
func restoreTree(
	ctx context.Context, target Target, root Root, cluster *client.Client, destination string,
	reportProgress func(Totals), source snapshot.Source,
) (client.CopyResult, error) {
	// The snapshot lacks the permissions of its ancestors, which may have kept it private.
	if err := cluster.MkdirAll(ctx, path.Dir(path.Join("/", destination)), 0o700); err != nil {
		return client.CopyResult{}, err
	}
	blocks, stored := clientcore.Get(cluster).Blocks, progressCounter{report: reportProgress}
	permits := make(chan struct{}, transferParallelism)
	storeBlock := func(ctx context.Context, hash block.Hash, length int, epoch ids.Epoch) error {
		permits <- struct{}{}
		defer func() { <-permits }()
		defer stored.addBlock(length)
		if length >= minResumedBlockBytes && blocks.IsStored(ctx, hash) &&
			blocks.Stamp(ctx, hash, length, epoch) == nil {
			return nil
		}
		reference := &snapshotpb.BlockReference{Hash: hash[:], Length: uint32(length)}
		data, err := targetReader{target}.ReadBlock(ctx, reference)
		if err != nil {
			return err
		}
		defer bufpool.Put(data)
		return blocks.Put(ctx, hash, data, epoch)
	}
	source.ReadNode, source.StoreBlock = NewNodeReader(target), storeBlock
	result, err := clientcore.RestoreSnapshot(ctx, cluster, source, root.Snapshot, destination)
	return result.(client.CopyResult), err
}
