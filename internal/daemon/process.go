// Package daemon runs one node in the foreground. It turns a configuration
// file into the options of a role, and supplies what all roles share: logging,
// credentials and their renewal, metrics and listeners.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/loglimit"
	"github.com/vulcan-fs/vulcan/internal/base/logwriter"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/activity"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/scope"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/meta"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// failedCloseTimeout is how long a node that has failed may take to close.
const failedCloseTimeout = 3 * time.Second

// logOutput delays its callers by at most 100 ms when stderr hangs. No other output could report its errors.
var logOutput = logwriter.FlushingWriter{Writer: logwriter.New(os.Stderr, 100*time.Millisecond, func(error) {})}

// process holds the resources that every role needs.
type process struct {
	file     *config.File
	endpoint *rpc.Endpoint
	logger   *slog.Logger
	registry *prometheus.Registry
}

// runProcess calls run with a process whose certificate has one of roles. The end of ctx is no error.
func runProcess(ctx context.Context, file *config.File, roles pki.Role, run func(*process) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	signal.Ignore(syscall.SIGPIPE) // A closed log pipe must not end the node.
	endpoint, err := file.NewEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	if identity := endpoint.Identity; identity.Role&roles == 0 {
		return fmt.Errorf("credentials_file %s has the role %s, expected %s",
			file.CredentialsFile, identity.Role, roles)
	}
	endpoint.Server.SetScopeGuard(scope.BlockGuard{}) // A metadata node replaces it.
	logger := newLogger(file).With("process", endpoint.Identity.Name)
	slog.SetDefault(logger)
	p := &process{file: file, endpoint: endpoint, logger: logger, registry: newRegistry(endpoint)}

	metricsListener, err := p.listenForMetrics(ctx, roles&pki.RoleClient != 0)
	if err != nil {
		return fmt.Errorf("metrics_address: %w", err)
	}
	defer metricsListener.Close()
	go serveMetrics(metricsListener, p.registry)
	go enrollment.KeepRenewed(ctx, endpoint, file, logger)

	logger.Info("starting", "version", version.Release, "metrics_address", metricsListener.Addr().String())
	defer logger.Info("stopped")
	if err := run(p); ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
		return err
	}
	return nil
}

// newLogger limits the rate of records, unless the configuration asks for a complete trace.
func newLogger(file *config.File) *slog.Logger {
	handler := slog.NewJSONHandler(logOutput, &slog.HandlerOptions{Level: file.LogLevel})
	if file.LogLevel <= slog.LevelDebug || file.Mount.TraceRequests {
		return slog.New(handler)
	}
	return slog.New(loglimit.NewHandler(handler))
}

// listen binds the node's address. Connections wait until serve is called.
func (p *process) listen() (net.Listener, error) {
	listener, err := net.Listen("tcp", cmp.Or(p.file.ListenAddress, p.file.Address))
	if err != nil {
		return nil, fmt.Errorf("address: %w", err)
	}
	return listener, nil
}

func (p *process) serve(listener net.Listener) {
	p.registerServices()
	go p.endpoint.Server.Serve(listener)
}

func (p *process) registerServices() {
	nodepb.Ping.Handle(p.endpoint.Server, func(context.Context, *nodepb.PingRequest) (*nodepb.PingResponse, error) {
		return &nodepb.PingResponse{Name: p.endpoint.Identity.Name, Version: version.Release}, nil
	})
	activity.Serve(p.endpoint.Server)
}

// serverNode is a running metadata or storage node.
type serverNode interface {
	// Done is closed when the node has failed, and Err says why.
	Done() <-chan struct{}
	Err() error
	Close() error
}

// runServer runs the node that start returns until ctx ends or the node fails.
func runServer(ctx context.Context, file *config.File, role pki.Role, start func(*process) (serverNode, error)) error {
	if err := cmp.Or(file.CheckDataDirectories(role), file.CheckFailureDomain()); err != nil {
		return err
	}
	if file.Address == "" || len(file.ListDataDirectories()) == 0 {
		return fmt.Errorf("a %s node needs the keys address and data_directory", role)
	}
	return runProcess(ctx, file, role, func(p *process) error {
		listener, err := p.listen()
		if err != nil {
			return err
		}
		defer listener.Close()
		node, err := start(p)
		if err != nil {
			return err
		}
		p.serve(listener)
		var failure error
		replaced := make(chan error, 1)
		metaNode, isMeta := node.(*meta.Node)
		if isMeta {
			watchCtx, cancel := context.WithCancel(ctx)
			defer cancel()
			go func() { replaced <- p.waitForReplacement(watchCtx, metaNode) }()
		}
		select {
		case <-ctx.Done():
			if isMeta {
				metaNode.HandOverLeaderships()
			}
		case failure = <-replaced:
		case <-node.Done():
			if failure = node.Err(); errors.Is(failure, controlclient.ErrRegistrationExpired) {
				break
			}
			// Handlers and Close may wait for the failed disk without end.
			defer time.AfterFunc(failedCloseTimeout, func() {
				p.logger.Error("exiting without closing the failed node", "error", failure)
				os.Exit(1)
			}).Stop()
		}
		p.endpoint.Close()
		return cmp.Or(failure, node.Close())
	})
}
