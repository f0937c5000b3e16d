package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/heapgoal"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/preconnect"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/selfservice"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// mountHugePageBytes exceeds the heap of a busy mount with the default block cache.
const mountHugePageBytes = 1 << 30

// MountOptions has the settings of a mount that no configuration file has. They are fields of fuse.Options.
type MountOptions struct {
	IsPathImmutable      bool
	ReplacesRunningMount bool
}

// RunMount serves a mount until it is unmounted. It calls reportReady once the
// mount serves. When ctx ends it stops, but goes on serving the files that are
// still open, so that their writes are saved. Unless SIGINT ended ctx, the mount
// point stays covered, because running jobs would save to the local disk beneath it.
func RunMount(ctx context.Context, file *config.File, options MountOptions) error {
	if file.Mount.Path == "" {
		return errors.New("no mount point: pass a path or set the key mount.path")
	}
	if err := os.Mkdir(file.Mount.Path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("create the mount point: %w", err)
	}
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt)
	defer signal.Stop(interrupts)
	// systemd repeats SIGTERM after its stop timeout, which must not end the process while files are open.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGTERM)
	// A huge page stays resident as a whole, which a memory limit may not allow.
	if budget, _ := memorybudget.ReadBudget(); budget == memorybudget.Unlimited { // WatchBudget logs the error.
		heapgoal.UseHugePages(mountHugePageBytes)
	}
	heapgoal.Start()
	ctxtime.WatchPauses()
	markDescriptorsCloseOnExec()
	stopCtx := ctx
	// The end of ctx leaves the addresses and the disk cache to a successor.
	ctx, releaseResources := context.WithCancel(ctx)
	defer releaseResources()
	return runProcess(ctx, file, pki.RoleClient|pki.RoleAdmin, func(p *process) error {
		lifecycle.AbortKilledMounts(p.logger)
		if err := procfs.WatchForks(); err != nil {
			p.logger.Info("fork events are unavailable, so the ancestors of orphans are inferred", "error", err)
		}
		bindTimeout := cmp.Or(file.Client.Timeout.Duration, leaderclient.DefaultTimeout)
		bindCtx, stopBinding := context.WithTimeout(ctx, bindTimeout)
		defer stopBinding()
		if err := p.bindToCurrentIncarnation(ctx, bindCtx, true); err != nil {
			return err
		}
		clientOptions := fsclient.NewOptions(file, p.endpoint)
		clientOptions.Logger, clientOptions.Registerer = p.logger, p.registry
		clientOptions.WaitsForOutages = true
		if !file.Mount.DisablePeerServing {
			address, err := p.servePeers(ctx)
			if err != nil {
				return fmt.Errorf("mount.peer_address: %w", err)
			}
			clientOptions.PeerAddress = address.String()
		}
		client, err := fsclient.New(ctx, clientOptions)
		if err != nil {
			return err
		}
		defer client.Close()
		connectCtx, stopConnecting := context.WithCancel(ctx)
		defer stopConnecting()
		go preconnect.MaintainConnections(connectCtx, p.endpoint.Pool, func() []*placement.Node {
			return client.Control.GetMap().GetStorageNodes()
		})
		watchContext, stopWatching := context.WithCancel(context.WithoutCancel(ctx))
		defer stopWatching()
		go memorybudget.WatchBudget(watchContext, p.logger, func(ctx context.Context, budget memorybudget.Budget) {
			heapgoal.DisableHugePages()
			client.Files.ApplyBudget(ctx, budget)
		})
		server, err := fuse.Start(client, fuse.Options{
			Path:              file.Mount.Path,
			IsPathImmutable:   options.IsPathImmutable,
			Subdirectory:      file.Mount.Subdirectory,
			ReadOnly:          file.Mount.ReadOnly || !p.endpoint.Identity.Scope.AllowsWrites(),
			Scope:             p.endpoint.Identity.Scope.String(),
			RootSquash:        file.Mount.RootSquash,
			AllowOther:        file.Mount.AllowOther,
			AllowSetID:        file.Mount.AllowSetID,
			AllowDevices:      file.Mount.AllowDevices,
			NoExec:            file.Mount.NoExec,
			NoAccessTimes:     file.Mount.NoAccessTimes,
			IsGateway:         file.Mount.Gateway,
			KernelPermissions: file.Mount.KernelPermissions,
			ReadAheadBytes:    file.Mount.ReadAheadSize.Bytes,
			TraceRequests:     file.Mount.TraceRequests,
			CallHandler:       selfservice.ServeCall,
			Logger:            p.logger,
			Registerer:        p.registry,

			ReplacesRunningMount: options.ReplacesRunningMount,
			ReportReady: func() {
				p.logger.Info("mounted", "path", file.Mount.Path)
				reportReady(options.ReplacesRunningMount)
			},
		})
		if err != nil {
			return err
		}
		go func() {
			select {
			case <-server.Replaced():
				releaseResources()
			case <-ctx.Done():
			}
			if err := client.CloseDiskCache(); err != nil {
				p.logger.Error("cannot close the disk cache", "error", err)
			}
		}()
		stop := context.AfterFunc(stopCtx, func() {
			signal.Stop(interrupts) // This waits for a signal that is being delivered.
			if len(interrupts) == 0 {
				p.logger.Info("the mount point gives ENOTCONN until the next start or umount", "path", file.Mount.Path)
				server.Stop()
			} else if err := server.Unmount(); err != nil {
				p.logger.Error("unmount failed", "error", err)
			}
		})
		defer stop()
		server.Wait()
		return nil
	})
}
