package daemon

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// A backup lacks the revocations that followed it. So every server keeps them in a file
// beside its credentials, enforces them from its start, and reports them to a restored
// cluster. The file has the fingerprint of the authority, and then one name per line.

const revocationRetryInterval = time.Second

// persistRevocations loads the revoked names, and saves new ones until ctx ends.
func (p *process) persistRevocations(ctx context.Context) error {
	path, authority := p.file.GetStatePath(".revoked"), p.endpoint.Identity.GetAuthorityFingerprint()
	contents, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if lines := strings.Split(strings.TrimSuffix(string(contents), "\n"), "\n"); lines[0] == authority {
		p.endpoint.AddRevokedNames(lines[1:])
	}
	var savedCount watch.Value[int]
	savedCount.Store(p.endpoint.RevokedNameCount.Load())
	nodepb.SaveRevocations.Handle(p.endpoint.Server, func(
		ctx context.Context, request *nodepb.SaveRevocationsRequest,
	) (*nodepb.SaveRevocationsResponse, error) {
		p.endpoint.AddRevokedNames(request.Names)
		nameCount := p.endpoint.RevokedNameCount.Load()
		_, err := savedCount.WaitUntil(ctx, func(count int) bool { return count >= nameCount })
		return &nodepb.SaveRevocationsResponse{}, err
	})
	go func() {
		hasUnsavedNames := func(count int) bool { return count > savedCount.Load() }
		for ctx.Err() == nil {
			if _, err := p.endpoint.RevokedNameCount.WaitUntil(ctx, hasUnsavedNames); err != nil {
				return
			}
			names := p.endpoint.ListRevokedNames()
			err := durablefile.Write(path, []byte(authority+"\n"+strings.Join(names, "\n")+"\n"), 0o600)
			if err == nil {
				savedCount.Store(len(names))
			} else {
				p.logger.Warn("cannot save the revoked names", "error", err)
				ctxtime.Sleep(ctx, revocationRetryInterval)
			}
		}
	}()
	return nil
}
