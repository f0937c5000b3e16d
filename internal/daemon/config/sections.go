package config

// Meta is the [meta] section, which metadata nodes read.
type Meta struct {
	// ShardCount and ReplicaCount apply when the cluster is bootstrapped.
	ShardCount   uint16 `toml:"shard_count,omitempty"`
	ReplicaCount uint8  `toml:"replica_count,omitempty"`
	// LeaseDuration is nil for the default; 0 turns directory leases off.
	LeaseDuration      *Duration `toml:"lease_duration,omitempty"`
	SessionTimeout     Duration  `toml:"session_timeout,omitempty"`
	StorageDownTimeout Duration  `toml:"storage_down_timeout,omitempty"`
	StorageOutTimeout  Duration  `toml:"storage_out_timeout,omitempty"`
	DomainOutTimeout   Duration  `toml:"storage_domain_out_timeout,omitempty"`
	GCInterval         Duration  `toml:"gc_interval,omitempty"`
	// Retention is nil for the default; 0 keeps no history.
	Retention *Duration `toml:"retention,omitempty"`
	CacheSize ByteSize  `toml:"cache_size,omitempty"`
	// DirectoryPlacement is "adaptive", "local" or "spread".
	DirectoryPlacement string `toml:"directory_placement,omitempty"`
	// AuditLogFile receives deletions, renames and permission changes. It is off by default,
	// because each costs a write and the file needs rotation (journal/scoped-credentials.md).
	// Set it where changes must be attributable to users.
	AuditLogFile string `toml:"audit_log_file,omitempty"`
	// Inherit makes the node copy the absent keys from another metadata node. A join sets it if it has got none.
	Inherit bool `toml:"inherit,omitempty"`
}

// Storage is the [storage] section, which storage nodes read.
type Storage struct {
	Capacity ByteSize `toml:"capacity,omitempty"`
	// BackgroundRate is per second.
	BackgroundRate ByteSize `toml:"background_rate,omitempty"`
	ScrubPeriod    Duration `toml:"scrub_period,omitempty"`
}

// Client is the [client] section, which mounts, commands and the Go API read.
type Client struct {
	Timeout            Duration `toml:"timeout,omitempty"`
	CacheSize          ByteSize `toml:"cache_size,omitempty"`
	WriteBufferSize    ByteSize `toml:"write_buffer_size,omitempty"`
	DiskCacheDirectory string   `toml:"disk_cache_directory,omitempty"`
	DiskCacheSize      ByteSize `toml:"disk_cache_size,omitempty"`
}

// Mount is the [mount] section.
type Mount struct {
	Path              string `toml:"path,omitempty"`
	Subdirectory      string `toml:"subdirectory,omitempty"`
	ReadOnly          bool   `toml:"read_only,omitempty"`
	RootSquash        bool   `toml:"root_squash,omitempty"`
	AllowOther        bool   `toml:"allow_other,omitempty"`
	AllowSetID        bool   `toml:"allow_suid,omitempty"`
	KernelPermissions bool   `toml:"kernel_permissions,omitempty"`
	AllowDevices      bool   `toml:"allow_devices,omitempty"`
	NoExec            bool   `toml:"no_exec,omitempty"`
	NoAccessTimes     bool   `toml:"no_atime,omitempty"`
	TraceRequests     bool   `toml:"trace_requests,omitempty"`
	// Gateway is fuse.Options.IsGateway.
	Gateway bool `toml:"gateway,omitempty"`
	// ReadAheadSize is fuse.Options.ReadAheadBytes.
	ReadAheadSize ByteSize `toml:"read_ahead_size,omitempty"`
	// PeerAddress is where the mount serves hot blocks to other mounts.
	PeerAddress string `toml:"peer_address,omitempty"`
	// DisablePeerServing saves the listener and the mount's outgoing bandwidth.
	// Hot blocks then come from cache nodes, whose capacity does not grow with
	// the number of readers (journal/hot-blocks.md). Set it if a firewall
	// separates the mounts.
	DisablePeerServing bool `toml:"disable_peer_serving,omitempty"`
}
