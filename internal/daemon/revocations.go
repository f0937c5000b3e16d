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
	savedCount := p.endpoint.RevokedNameCount.Load()
	var attemptedCount watch.Value[int]
	attemptedCount.Store(savedCount)
	p.endpoint.WaitForRevocationSave = func(ctx context.Context) {
		nameCount := p.endpoint.RevokedNameCount.Load()
		_, _ = attemptedCount.WaitUntil(ctx, func(count int) bool { return count >= nameCount })
	}
	go func() {
		hasUnsavedNames := func(count int) bool { return count > savedCount }
		for ctx.Err() == nil {
			if _, err := p.endpoint.RevokedNameCount.WaitUntil(ctx, hasUnsavedNames); err != nil {
				return
			}
			names := p.endpoint.ListRevokedNames()
			err := durablefile.Write(path, []byte(authority+"\n"+strings.Join(names, "\n")+"\n"), 0o600)
			if attemptedCount.Store(len(names)); err == nil {
				savedCount = len(names)
			} else {
				p.logger.Warn("cannot save the revoked names", "error", err)
				ctxtime.Sleep(ctx, revocationRetryInterval)
			}
		}
	}()
	return nil
}
