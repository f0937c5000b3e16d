package config

// Meta is the [meta] section, which metadata nodes read.
type Meta struct{}

// Storage is the [storage] section, which storage nodes read.
type Storage struct {
	Capacity ByteSize `toml:"capacity,omitempty"`
}

// Client is the [client] section, which mounts, commands and the Go API read.
type Client struct{}

// Mount is the [mount] section.
type Mount struct {
	Path string `toml:"path,omitempty"`
}
