package control

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/copycleanup"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// cleanUpCopies removes the temporary files and trees of sessions that have ended.
func (l *leader) cleanUpCopies() error {
	// Earlier formats cannot tell a copy from a tree that a user has renamed.
	// An unused cluster may be importing a backup.
	if l.getMap().GetClusterVersion() < version.Format8 || l.getMap().CheckUnused() == nil {
		return nil
	}
	names, err := l.listAbandonedNames()
	if err != nil || len(names) == 0 {
		return err
	}
	return l.removeAbandonedCopies(names)
}

func (l *leader) listAbandonedNames() ([]*shardpb.TemporaryName, error) {
	shards := l.shards.listCurrent()
	names := make([][]*shardpb.TemporaryName, shards.Count())
	err := shards.ForEach(l.ctx, func(ctx context.Context, shard ids.GroupID) error {
		response, err := leaderclient.Call(ctx, l.shards.client.GetRouter(), shard, shardpb.ListAbandonedNames,
			&shardpb.ListAbandonedNamesRequest{Group: uint32(shard)})
		names[shard-1] = response.GetNames()
		return err
	})
	return slices.Concat(names...), err
}

func (l *leader) removeAbandonedCopies(names []*shardpb.TemporaryName) error {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	request := &controlpb.OpenSessionRequest{
		Name: "copy cleanup", Nonce: rand.Uint64(), NewestFormat: uint32(version.NewestFormat),
	}
	result, err := l.propose(ctx, &controlpb.Command{Operation: &controlpb.Command_OpenSession{OpenSession: request}})
	if err != nil {
		return err
	}
	session := result.(*controlpb.OpenSessionResponse).SessionId
	go func() {
		for ctxtime.Sleep(ctx, tickInterval) {
			l.sessions.RecordRenewal(ids.SessionID(session), l.GetEpoch(), l.getElapsed())
		}
	}()
	cleaner := copycleanup.NewCleaner(l.shards.client, session)
	for _, name := range names {
		// A recovery ends the sessions below its version, and a lost commit may have published their copies.
		if name.Session < l.getMap().GetRecoveryVersion() {
			l.logger.Warn("keeping a copy that may have been complete before the loss of a disk",
				"directory", name.Directory, "name", string(namespacepb.MakeKeptName(name.Name)))
			err = errors.Join(err, cleaner.KeepCopy(ctx, name))
			continue
		}
		l.logger.Info("removing an incomplete copy whose session has ended",
			"directory", name.Directory, "name", string(name.Name), "session", name.Session)
		err = errors.Join(err, cleaner.RemoveCopy(ctx, name))
	}
	cancel()
	return errors.Join(err, l.endSessions(l.ctx, []uint64{session}))
}
