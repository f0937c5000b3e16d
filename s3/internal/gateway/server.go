package gateway

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

const (
	// region is reported to clients. A signature may name any other.
	region             = "us-east-1"
	maxConnectionCount = 16384
	// maxRequestCount bounds the running requests, and separately the downloads. Further ones get SlowDown.
	maxRequestCount = 1024
	// idleTimeout ends a connection on which one read or write has made no progress.
	idleTimeout = 5 * time.Minute
)

// Server is a gateway.
type Server struct {
	backend  *fileBackend
	requests *prometheus.CounterVec
}

// New returns a gateway to cluster. registerer may be nil.
func New(cluster *client.Client, settings *config.S3Settings, registerer prometheus.Registerer) *Server {
	s := &Server{
		backend: &fileBackend{
			cluster: cluster, ctx: context.Background(), downloadPermits: semaphore.NewWeighted(maxRequestCount),
			moveDestinations: examinedKeys{timeout: moveTimeout},
		},
		requests: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "vulcan_s3_requests_total", Help: "S3 requests, by HTTP method and status.",
		}, []string{"method", "status"}),
	}
	s.backend.settings.Store(settings)
	return s
}

// Reload replaces the keys, the buckets and the certificate.
func (s *Server) Reload(settings *config.S3Settings) error {
	if current := s.backend.settings.Load(); settings.ListenAddress != current.ListenAddress ||
		settings.ClusterConfig != current.ClusterConfig ||
		(settings.Certificate == nil) != (current.Certificate == nil) {
		return errors.New("a change of listen_address, of cluster_config or between HTTP and TLS needs a restart")
	}
	s.backend.settings.Store(settings)
	return nil
}

// Serve calls reportAddress once it listens. After the end of ctx, it gives running requests 10 s, and returns nil.
func (s *Server) Serve(ctx context.Context, reportAddress func(net.Addr)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isListening := make(chan struct{})
	api, err := s3api.New(s.backend, middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}, region,
		accountService{settings: &s.backend.settings}, nil, nil, nil, nil,
		s3api.WithQuiet(), s3api.WithKeepAlive(), s3api.WithAllowAnyRegion(), s3api.WithHealth(config.S3HealthPath),
		s3api.WithConcurrencyLimiter(maxConnectionCount, maxRequestCount), s3api.WithWrapListener(s.wrapListener),
		s3api.WithMiddleware("/", s.countRequest), s3api.WithMiddleware("/", refuseUnsupportedFeatures),
		s3api.WithMiddleware("/", discardUnreadBody),
		s3api.WithOnListenAddrs(func(addresses []net.Addr) {
			reportAddress(addresses[0])
			close(isListening)
		}))
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- api.ServeMultiPort([]string{s.backend.settings.Load().ListenAddress}) }()
	select {
	case err := <-result:
		return fmt.Errorf("listen_address: %w", err)
	case <-isListening:
	}
	go s.expireUploadsPeriodically(ctx)
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		if err := api.ShutDown(); err != nil {
			slog.Warn("the shutdown has interrupted requests", "error", err)
		}
		return nil
	}
}

func (s *Server) expireUploadsPeriodically(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = ctxtime.Sleep(ctx, expiryInterval) {
		if err := s.backend.expireUploads(s.backend.cluster.GetTime()); err != nil && ctx.Err() == nil {
			slog.Warn("cannot check for expired uploads", "error", err)
		}
	}
}

func (s *Server) countRequest(request fiber.Ctx) error {
	err := request.Next()
	s.requests.WithLabelValues(strings.Clone(request.Method()), strconv.Itoa(request.Response().StatusCode())).Inc()
	return err
}

// wrapListener adds TLS here, because the library's option needs a type that it does not export.
func (s *Server) wrapListener(listener net.Listener) net.Listener {
	listener = timeoutListener{listener}
	if s.backend.settings.Load().Certificate == nil {
		return listener
	}
	return tls.NewListener(listener, &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return s.backend.settings.Load().Certificate, nil
		},
	})
}

// timeoutListener applies idleTimeout. Otherwise a stalled client would keep its request and file forever.
type timeoutListener struct{ net.Listener }

func (l timeoutListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &timeoutConnection{
		Conn: connection, timer: time.AfterFunc(idleTimeout, func() { connection.Close() }),
	}, nil
}

// timeoutConnection uses a timer, because the HTTP server sets deadlines of its own.
type timeoutConnection struct {
	net.Conn
	timer *time.Timer
}

func (c *timeoutConnection) Read(buffer []byte) (int, error) {
	c.timer.Reset(idleTimeout)
	defer c.timer.Stop()
	return c.Conn.Read(buffer)
}

func (c *timeoutConnection) Write(data []byte) (int, error) {
	c.timer.Reset(idleTimeout)
	defer c.timer.Stop()
	return c.Conn.Write(data)
}
