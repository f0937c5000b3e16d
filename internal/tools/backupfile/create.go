package backupfile

import (
	"compress/gzip"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/clustertime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
)

const (
	// The cut lies this far ahead, so that every leader learns of it in time.
	// The delay doubles with each attempt.
	firstCutDelay   = 300 * time.Millisecond
	maxAttemptCount = 5
	callTimeout     = time.Minute
	releaseTimeout  = 10 * time.Second
)

// cut is a backup whose snapshots are taken and whose blocks are held.
type cut struct {
	backup *backuppb.Backup
	// clusterMap has the shards of the cut.
	clusterMap *placement.Map
	// The slices are indexed by shard id minus 1.
	addresses    []string
	indexOffsets []uint64
}

// Output is the destination of a backup.
type Output interface {
	io.Writer
	// Sync makes the written bytes durable.
	Sync() error
	// Reset discards the written bytes.
	Reset() error
}

// Create writes a consistent copy of the running cluster's metadata to output,
// and holds its blocks until Release. After an error it releases them itself.
// If the process ends before output is complete, the cluster releases them.
func Create(ctx context.Context, client *controlclient.Client, output Output) (Summary, error) {
	if _, err := client.RefreshMap(ctx); err != nil {
		return Summary{}, err
	}
	if err := clustertime.Synchronize(ctx, client); err != nil {
		return Summary{}, err
	}
	session, err := client.OpenSessionDeferringSplits(ctx, client.Endpoint().Identity.Name)
	if err != nil {
		return Summary{}, err
	}
	defer session.Close()
	for attempt := 0; ; attempt++ {
		current, err := takeCut(ctx, client, session.ID(), firstCutDelay<<attempt)
		if err == nil {
			err = current.writeFile(ctx, client, output)
		}
		// The snapshot of a shard ends with its node, so only a new cut can continue.
		canRetry := fserr.Is(err, fserr.Conflict) || fserr.Is(err, fserr.Unavailable)
		if err == nil {
			err = confirmBackup(ctx, client, current.backup)
		}
		if err == nil {
			return newSummary(current.backup), nil
		}
		releaseCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		releaseErr := releaseBackup(releaseCtx, client, current.backup.Id)
		cancel()
		if !canRetry || releaseErr != nil || ctx.Err() != nil || attempt == maxAttemptCount-1 {
			return Summary{}, errors.Join(err, releaseErr)
		}
		if err := output.Reset(); err != nil {
			return Summary{}, err
		}
	}
}

// takeCut returns a cut also with an error, so that the caller can release it.
func takeCut(
	ctx context.Context, client *controlclient.Client, session ids.SessionID, delay time.Duration,
) (*cut, error) {
	clock, clusterMap := client.Endpoint().Clock, client.GetMap()
	shards := clusterMap.GetShards()
	current := &cut{
		clusterMap: clusterMap,
		backup:     &backuppb.Backup{Id: rand.Uint64(), TimeNanoseconds: clock.Now() + int64(delay)},
		addresses:  make([]string, len(shards)), indexOffsets: make([]uint64, len(shards)),
	}
	if client.GetMap().Record().GetClusterVersion() >= version.Format5 {
		current.backup.CreatorSession = uint64(session)
	}
	cutTime := time.After(delay)
	err := controlclient.RunOnShards(ctx, shards, func(ctx context.Context, shard ids.GroupID) error {
		request := &backuppb.PrepareRequest{ShardId: uint32(shard), Backup: current.backup}
		response, err := leaderclient.Call(ctx, client.GetRouter(), shard, backuppb.Prepare, request)
		current.addresses[shard-1] = response.GetAddress()
		return err
	})
	if err != nil {
		return current, err
	}
	// Waiting keeps the cluster's clocks from jumping ahead of the wall time.
	<-cutTime
	clock.Observe(current.backup.TimeNanoseconds + 1)
	err = controlclient.RunOnShards(ctx, shards, func(ctx context.Context, shard ids.GroupID) error {
		for {
			callCtx, cancel := context.WithTimeout(ctx, callTimeout)
			request := &backuppb.HoldRequest{ShardId: uint32(shard), BackupId: current.backup.Id}
			response, err := backuppb.Hold.Call(callCtx, client.Endpoint().Pool, current.addresses[shard-1], request)
			cancel()
			if err != nil || response.IsDone {
				current.indexOffsets[shard-1] = response.GetIndexOffset()
				return err
			}
		}
	})
	if err != nil {
		return current, err
	}
	return current, client.CheckShardCount(ctx, clusterMap)
}

func (c *cut) writeFile(ctx context.Context, client *controlclient.Client, output Output) error {
	// Both are read after the cut, so they cover every block and epoch in it.
	status, statusErr := client.GetStatus(ctx)
	clusterMap, mapErr := client.RefreshMap(ctx)
	compressor, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	if err := errors.Join(statusErr, mapErr, err); err != nil {
		return err
	}
	certificates, err := listCertificates(ctx, client)
	if err != nil {
		return err
	}
	record := clusterMap.Record().CloneVT()
	if record.Metadata.CountShards() != len(c.addresses) { // A shard was split after the cut.
		record.Metadata = c.clusterMap.Record().Metadata
	}
	file := &fileWriter{compressor: compressor}
	err = file.writeMessage(&backuppb.FileHeader{
		FormatVersion: uint32(clusterMap.Record().GetClusterVersion()),
		Backup:        c.backup, Map: record, Epoch: status.Epoch, IndexOffset: slices.Max(c.indexOffsets),
		Certificates: certificates,
	})
	if err != nil {
		return err
	}
	err = controlclient.RunOnShards(ctx, c.clusterMap.GetShards(), func(ctx context.Context, shard ids.GroupID) error {
		for afterKey := []byte(nil); ; {
			page, err := c.readPage(ctx, client, shard, afterKey)
			if err == nil {
				err = file.writeMessage(page)
			}
			if err != nil || len(page.Keys) == 0 {
				return err
			}
			afterKey = page.Keys[len(page.Keys)-1]
		}
	})
	if err != nil {
		return err
	}
	return errors.Join(compressor.Close(), output.Sync())
}

// readPage returns the keys of shard that follow afterKey, with complete values.
func (c *cut) readPage(
	ctx context.Context, client *controlclient.Client, shard ids.GroupID, afterKey []byte,
) (*backuppb.Page, error) {
	readPart := func(afterKey []byte, valueOffset int) (*backuppb.Page, error) {
		ctx, cancel := rpc.WithStallTimeout(ctx, callTimeout)
		defer cancel()
		page, _, err := backuppb.Read.Call(ctx, client.Endpoint().Pool, c.addresses[shard-1], &backuppb.ReadRequest{
			ShardId: uint32(shard), BackupId: c.backup.Id, AfterKey: afterKey,
			MaxValueBytes: statestore.MaxValuePartBytes, ValueOffset: uint64(valueOffset),
		}, nil)
		return page, err
	}
	page, err := readPart(afterKey, 0)
	if err != nil {
		return nil, err
	}
	for last := len(page.Keys) - 1; page.IsPartial; {
		part, err := readPart(page.Keys[last], len(page.Values[last]))
		if err != nil {
			return nil, err
		}
		page.Values[last], page.IsPartial = append(page.Values[last], part.Values[0]...), part.IsPartial
	}
	return page, nil
}
