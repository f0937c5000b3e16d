package clientcore

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// RestoreSnapshot makes a *client.Client copy record from source to destination, which must be absent or the
// empty root directory. It returns a client.CopyResult. Package client sets it.
var RestoreSnapshot func(
	ctx context.Context, client any, source snapshot.Source, record *snapshotpb.Snapshot, destination string,
) (any, error)
