package daemon

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

const (
	defaultMetricsAddress = "127.0.0.1:0"
	headerTimeout         = 10 * time.Second
)

func newRegistry(endpoint *rpc.Endpoint) *prometheus.Registry {
	identity, registry := endpoint.Identity, prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "vulcan_node_info",
			Help: "The name, role and release of the process.",
			ConstLabels: prometheus.Labels{
				"name": identity.Name, "role": identity.Role.String(), "version": version.Release,
			},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "vulcan_certificate_expiry_timestamp_seconds",
			Help: "When the certificate of the process expires.",
		}, func() float64 { return float64(identity.GetExpiry().Unix()) }),
		admissionCollector{endpoint.Server},
	)
	return registry
}

// listenForMetrics binds metrics_address. Any user of a machine can take that port,
// which must not keep a mount from starting, so a mount then uses a free one too.
// A mount leaves the address to its successor when ctx ends.
func (p *process) listenForMetrics(ctx context.Context, isMount bool) (net.Listener, error) {
	listener, err := net.Listen("tcp", cmp.Or(p.file.MetricsAddress, defaultMetricsAddress))
	if isMount && errors.Is(err, syscall.EADDRINUSE) && p.file.MetricsAddress != "" {
		p.logger.Warn("metrics_address is in use, so metrics are served on a free loopback port", "error", err)
		go serveWhenFree(ctx, p.file.MetricsAddress, func(free net.Listener) { serveMetrics(free, p.registry) })
		return net.Listen("tcp", defaultMetricsAddress)
	}
	if isMount && err == nil && p.file.MetricsAddress != "" {
		context.AfterFunc(ctx, func() { listener.Close() })
	}
	return listener, err
}

// serveMetrics serves /metrics, and /debug/pprof/ to loopback callers only,
// until listener is closed.
func serveMetrics(listener net.Listener, registry *prometheus.Registry) {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /debug/pprof/", restrictToLoopback(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", restrictToLoopback(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", restrictToLoopback(pprof.Trace))
	server := http.Server{Handler: mux, ReadHeaderTimeout: headerTimeout}
	// A scraper that kept its connection would never reach the next process at that address.
	defer server.Close()
	_ = server.Serve(listener) // It returns only when the listener is closed.
}

func restrictToLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if caller, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !caller.Addr().IsLoopback() {
			http.Error(writer, "profiles are served to loopback addresses only", http.StatusForbidden)
			return
		}
		handler(writer, request)
	}
}
