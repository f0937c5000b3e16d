package daemon

import (
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	defaultMetricsAddress = "127.0.0.1:0"
	headerTimeout         = 10 * time.Second
)

func newRegistry(identity *pki.Identity) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "vulcan_node_info",
			Help:        "The name, role and release of the process.",
			ConstLabels: prometheus.Labels{"name": identity.Name, "role": identity.Role.String(), "version": version.Release},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "vulcan_certificate_expiry_timestamp_seconds",
			Help: "When the certificate of the process expires.",
		}, func() float64 { return float64(identity.GetExpiry().Unix()) }),
	)
	return registry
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
