package fuse

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// requestNames has the label of each opcode of <linux/fuse.h> that the mount serves.
var requestNames = [...]string{
	1: "lookup", 3: "getattr", 4: "setattr", 5: "readlink", 6: "symlink", 8: "mknod",
	9: "mkdir", 10: "unlink", 11: "rmdir", 12: "rename", 13: "link", 14: "open",
	15: "read", 16: "write", 17: "statfs", 18: "release", 20: "fsync", 21: "setxattr",
	22: "getxattr", 23: "listxattr", 24: "removexattr", 25: "flush", 27: "opendir",
	28: "readdir", 29: "releasedir", 31: "getlk", 32: "setlk", 33: "setlkw", 34: "access",
	35: "create", 43: "fallocate", 45: "rename", 46: "lseek", 47: "copy_file_range", 50: "syncfs",
}

type metrics struct {
	requestCounts, requestSeconds [len(requestNames)]prometheus.Counter
	ioErrorCount                  prometheus.Counter
	openRetryCount                prometheus.Counter
	earlyReadCount                prometheus.Counter
	aliasCount, pageBatchCount    prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, fs *fileSystem) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string, size *atomic.Int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(size.Load()) })
	}
	newGauge("vulcan_mount_nodes", "FUSE nodes that the kernel has not forgotten.", &fs.nodes.size)
	newGauge("vulcan_mount_open_files", "Open file handles.", &fs.fileHandles.size)
	m := &metrics{
		ioErrorCount: newCounter("vulcan_mount_io_errors_total", "Requests that failed with EIO."),
		openRetryCount: newCounter("vulcan_mount_open_retries_total",
			"Opens that the kernel repeated to get another node."),
		earlyReadCount: newCounter("vulcan_mount_early_reads_total",
			"Lookups that were read before the kernel sent them."),
		aliasCount: newCounter("vulcan_mount_aliases_total",
			"Dentries created to retain the cached pages of a large file."),
		pageBatchCount: newCounter("vulcan_mount_page_batches_total",
			"Ranges loaded into the page cache ahead of jobs that read one file together."),
	}
	requests := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "vulcan_mount_requests_total", Help: "FUSE requests by operation.",
	}, []string{"operation"})
	seconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "vulcan_mount_request_seconds_total", Help: "Time spent serving FUSE requests, by operation.",
	}, []string{"operation"})
	for opcode, name := range requestNames {
		if name != "" {
			m.requestCounts[opcode] = requests.WithLabelValues(name)
			m.requestSeconds[opcode] = seconds.WithLabelValues(name)
		}
	}
	return m
}

func (m *metrics) recordRequest(opcode uint32, start time.Time) {
	m.requestSeconds[opcode].Add(time.Since(start).Seconds())
	m.requestCounts[opcode].Inc()
}
