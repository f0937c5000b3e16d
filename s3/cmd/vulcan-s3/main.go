// Command vulcan-s3 serves directories of a Vulcan cluster as S3 buckets.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/loglimit"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/s3/internal/gateway"
)

func main() {
	var configPath string
	var isCheck bool
	command := &cobra.Command{
		Use:   "vulcan-s3",
		Short: "Serve directories of a Vulcan cluster as S3 buckets",
		Long: `Serve directories of a Vulcan cluster as S3 buckets. SIGHUP reloads the keys,
the buckets and the TLS certificate.`,
		Version: version.Release, Args: cobra.NoArgs, SilenceUsage: true, SilenceErrors: true,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.LoadS3(configPath)
			if err != nil {
				return err
			}
			clusterFile, err := config.Load(settings.ClusterConfig)
			if err != nil {
				return fmt.Errorf("cluster_config: %w", err)
			}
			if isCheck {
				fmt.Printf("Buckets: %d. Keys: %d.\n", len(settings.Buckets), len(settings.Keys))
				return nil
			}
			return runGateway(command.Context(), configPath, settings, clusterFile)
		},
	}
	command.Flags().StringVar(&configPath, "config", "/etc/vulcan/s3.toml", "configuration `file`")
	command.Flags().BoolVar(&isCheck, "check", false, "only check the configuration and the files that it names")
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if err := command.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "vulcan-s3:", err)
		os.Exit(1)
	}
}

func runGateway(ctx context.Context, configPath string, settings *config.S3Settings, clusterFile *config.File) error {
	signal.Ignore(syscall.SIGPIPE) // A closed log pipe must not end the gateway.
	reloads := make(chan os.Signal, 1)
	signal.Notify(reloads, syscall.SIGHUP)
	logger := slog.New(
		loglimit.NewHandler(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: clusterFile.LogLevel})),
	)
	slog.SetDefault(logger)
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	if err := serveMetrics(clusterFile.MetricsAddress, registry); err != nil {
		return fmt.Errorf("metrics_address: %w", err)
	}
	cluster, err := client.Connect(ctx, client.Options{ConfigFile: settings.ClusterConfig, Registerer: registry})
	if err != nil {
		return err
	}
	defer cluster.Close()
	go enrollment.KeepRenewed(ctx, clientcore.Get(cluster).Control.Endpoint(), clusterFile, logger)
	server := gateway.New(cluster, settings, registry)
	go reloadOnSignal(reloads, server, configPath)
	return server.Serve(ctx, func(address net.Addr) {
		logger.Info("serving", "version", version.Release, "address", address.String())
	})
}

func reloadOnSignal(signals <-chan os.Signal, server *gateway.Server, configPath string) {
	for range signals {
		settings, err := config.LoadS3(configPath)
		if err == nil {
			err = server.Reload(settings)
		}
		if err != nil {
			slog.Error("the previous configuration stays in force", "error", err)
		} else {
			slog.Info("reloaded the configuration")
		}
	}
}

// serveMetrics serves registry at address, unless that is empty, for the life of the process.
func serveMetrics(address string, registry *prometheus.Registry) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go server.Serve(listener) //nolint:errcheck // It returns only when the listener is closed.
	return nil
}
