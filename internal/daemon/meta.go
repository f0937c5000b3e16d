package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/heapgoal"
	"github.com/vulcan-fs/vulcan/internal/base/processors"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/meta"
	"github.com/vulcan-fs/vulcan/internal/meta/audit"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// metaHugePageBytes covers the memtables and the small objects of a metadata node.
const metaHugePageBytes = 512 << 20

// RunMeta runs a metadata node until ctx ends or the node fails.
func RunMeta(ctx context.Context, file *config.File) error {
	heapgoal.UseHugePages(metaHugePageBytes)
	auditBacklog := new(audit.Backlog)
	for {
		current, err := applyInheritedSettings(ctx, file)
		if err == nil {
			err = runMetaNode(ctx, current, auditBacklog)
		}
		if !errors.Is(err, errSettingsInherited) {
			return err
		}
	}
}

func runMetaNode(parent context.Context, file *config.File, auditBacklog *audit.Backlog) error {
	ctx, cancel := context.WithCancelCause(parent)
	var adaptation sync.WaitGroup
	defer adaptation.Wait()
	defer cancel(nil)
	auditLog, err := audit.Open(logOutput, file.Meta.AuditLogFile)
	if err != nil {
		return fmt.Errorf("meta.audit_log_file: %w", err)
	}
	defer auditLog.Close()
	auditLog.UseBacklog(auditBacklog, file.Meta.Inherit)
	err = runServer(ctx, file, pki.RoleMeta, func(p *process) (serverNode, error) {
		p.endpoint.Server.SetAuditor(auditLog.RecordCall)
		if err := p.persistRevocations(ctx); err != nil {
			return nil, err
		}
		authority, err := pki.LoadAuthority(file.AuthorityFile)
		if err != nil {
			return nil, fmt.Errorf("authority_file: %w", err)
		}
		placement, err := shard.ParsePlacement(file.Meta.DirectoryPlacement)
		if err != nil {
			return nil, fmt.Errorf("meta.directory_placement: %w", err)
		}
		node, err := meta.Start(meta.Options{
			Name:               p.endpoint.Identity.Name,
			Address:            file.Address,
			DataDirectory:      file.DataDirectory,
			MembershipFile:     p.file.GetStatePath(".membership.json"),
			HighWaterMarkFile:  p.file.GetStatePath(".high-water-mark"),
			AuditLogFile:       file.Meta.AuditLogFile,
			FailureDomain:      file.FailureDomain,
			MetaAddresses:      file.MetaAddresses,
			Endpoint:           p.endpoint,
			Logger:             p.logger,
			Registerer:         p.registry,
			ShardCount:         int(file.Meta.ShardCount),
			ReplicaCount:       int(file.Meta.ReplicaCount),
			LeaseDuration:      min(convertOptionalDuration(file.Meta.LeaseDuration), lease.MaxDuration),
			DirectoryPlacement: placement,
			CacheBytes:         file.Meta.CacheSize.Bytes,
			SessionTimeout:     file.Meta.SessionTimeout.Duration,
			StorageDownTimeout: file.Meta.StorageDownTimeout.Duration,
			StorageOutTimeout:  file.Meta.StorageOutTimeout.Duration,
			DomainOutTimeout:   file.Meta.DomainOutTimeout.Duration,
			GCInterval:         file.Meta.GCInterval.Duration,
			Retention:          getRetention(file.Meta),
		})
		if err != nil {
			return nil, err
		}
		// Pebble has sized its structures for all processors by now.
		adaptation.Go(func() { processors.AdaptCount(ctx) })
		enrollment.ServeCertificates(p.endpoint, authority, node.RecordNames, auditLog.GetCommandLogger(), file.Meta)
		if file.Meta.Inherit {
			go func() { cancel(p.waitForSettings(ctx)) }()
		}
		return node, nil
	})
	if parent.Err() != nil {
		return err
	}
	return cmp.Or(err, context.Cause(ctx))
}

// convertOptionalDuration converts a key in which 0 means off to an option in
// which 0 means the default and a negative value means off.
func convertOptionalDuration(value *config.Duration) time.Duration {
	switch {
	case value == nil:
		return 0
	case value.Duration == 0:
		return -1
	default:
		return value.Duration
	}
}
