package metadatasize

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The files are /run<r>/sample<s>/<name>. Each has two blocks and 7.5 MB, the
// mean of 3 PB in 400 million files. The blocks' hashes are real but their data
// is never uploaded.
const (
	filesPerSample = 100
	samplesPerRun  = 1000
	fileBytes      = 7_500_000
	callsInFlight  = 1024
)

func getSampleNames(sampleIndex int) (run, sample string) {
	return fmt.Sprintf("run%05d", sampleIndex/samplesPerRun), fmt.Sprintf("sample%09d", sampleIndex)
}

// getFileName returns a name of 35 bytes, 8 of which are pseudo-random.
func getFileName(fileIndex int) string {
	return fmt.Sprintf("S%08x_L%03d_R1_001.trimmed.fq.gz", uint32(fileIndex)*2654435761, fileIndex%filesPerSample)
}

func buildExtents(fileIndex int, stamp ids.Epoch) []*namespacepb.Extent {
	var extents []*namespacepb.Extent
	for offset := uint64(0); offset < fileBytes; offset += block.MaxSize {
		hash, length := block.Sum(fmt.Append(nil, fileIndex, offset)), min(block.MaxSize, fileBytes-offset)
		extents = append(extents, &namespacepb.Extent{
			Offset: offset, Length: length, Hash: hash[:], BlockLength: uint32(length), Stamp: uint64(stamp),
		})
	}
	return extents
}

// forEachIndex calls visit for [start, end) with callsInFlight calls at a time.
func forEachIndex(
	ctx context.Context, clients []*fsclient.Client, start, end int, visit func(
		context.Context, *fsclient.Client, int,
	) error,
) error {
	var visitedCount atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	for workerIndex := range callsInFlight {
		workers.Go(func() error {
			ctx, cancel := context.WithCancel(ctx) // A shared context is a contended lock.
			defer cancel()
			for {
				index := start + int(visitedCount.Add(1)) - 1
				if index >= end {
					return nil
				}
				if err := visit(ctx, clients[workerIndex%len(clients)], index); err != nil {
					return err
				}
			}
		})
	}
	return workers.Wait()
}

// loadSample creates the directory of a sample, and creates and commits its files.
func loadSample(ctx context.Context, client *fsclient.Client, sampleIndex int) error {
	run, sample := getSampleNames(sampleIndex)
	directory := uint64(ids.RootInode)
	for _, name := range []string{run, sample} {
		result, err := client.Meta.Create(ctx, nil, &namespacepb.Create{
			Directory: directory, Name: []byte(name), Mode: syscall.S_IFDIR | 0o755, OpenExisting: true,
		})
		if err != nil {
			return err
		}
		directory = result.Entry.Inode
	}
	for fileIndex := sampleIndex * filesPerSample; fileIndex < (sampleIndex+1)*filesPerSample; fileIndex++ {
		result, err := client.Meta.Create(ctx, nil, &namespacepb.Create{
			Directory: directory, Name: []byte(getFileName(fileIndex)), Mode: syscall.S_IFREG | 0o644,
		})
		if err != nil {
			return err
		}
		pin := client.Session.Pin()
		commit := &namespacepb.Commit{
			Inode: result.Entry.Inode, Size: fileBytes, Extents: buildExtents(fileIndex, pin.GetEpoch()),
		}
		_, err = client.Meta.Mutate(ctx, &namespacepb.MutateRequest{
			Operation: &namespacepb.MutateRequest_Commit{Commit: commit},
		})
		pin.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyRandomFile resolves the path of a uniformly chosen file and checks its block list.
func verifyRandomFile(ctx context.Context, client *fsclient.Client, fileCount int) error {
	fileIndex := rand.IntN(fileCount)
	run, sample := getSampleNames(fileIndex / filesPerSample)
	inode, version := ids.RootInode, new(namespacepb.Version)
	for _, name := range []string{run, sample, getFileName(fileIndex)} {
		state, err := client.Meta.Lookup(ctx, nil, inode, name)
		if err != nil {
			return fmt.Errorf("file %d: look up %q: %w", fileIndex, name, err)
		}
		inode, version = state.GetInode(), state.Version
	}
	expected := buildExtents(fileIndex, 0)
	if !slices.EqualFunc(version.GetExtents(), expected, (*namespacepb.Extent).EqualVT) {
		return fmt.Errorf("file %d has the extents %v, expected %v", fileIndex, version.GetExtents(), expected)
	}
	return nil
}
