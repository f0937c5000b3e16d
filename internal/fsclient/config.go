package fsclient

import (
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// NewOptions returns the options that a configuration file selects.
func NewOptions(file *config.File, endpoint *rpc.Endpoint) Options {
	return Options{
		MetaAddresses:      file.MetaAddresses,
		Endpoint:           endpoint,
		Timeout:            file.Client.Timeout.Duration,
		CacheBytes:         file.Client.CacheSize.Bytes,
		WriteBufferBytes:   file.Client.WriteBufferSize.Bytes,
		DiskCacheDirectory: file.Client.DiskCacheDirectory,
		DiskCacheBytes:     file.Client.DiskCacheSize.Bytes,
	}
}
