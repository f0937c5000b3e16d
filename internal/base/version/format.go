package version

// Format is a version of the stored records, the log entries and the calls
// between servers. The cluster version is the Format that a cluster uses.
type Format uint32

const (
	// Format1 is the format of releases 0.1.0 to 0.3.0.
	Format1 Format = 1
	// Format2 is the format of release 0.4.0.
	Format2 Format = 2
	// Format3 is the format of the early builds of 0.5.0.
	Format3 Format = 3
	// Format4 is the format of release 0.5.0.
	Format4 Format = 4
	// Format5 is the format of the early builds of 0.6.0.
	Format5 Format = 5
	// Format6 is the format of the later development builds of 0.6.0.
	Format6 Format = 6
	// Format7 is the format of release 0.6.0.
	Format7 Format = 7
	// Format8 is the format of release 0.6.1.
	Format8 Format = 8
	// OldestPeerFormat is the least NewestFormat of a process that may join a cluster. Stored data may be older.
	OldestPeerFormat = Format7
	// NewestFormat is the highest format that this build supports.
	NewestFormat = Format8
)

// OldestPeerRelease is the first release with OldestPeerFormat.
const OldestPeerRelease = "0.6.0"

// DecodeFormat converts a protobuf field that is absent in Format1.
func DecodeFormat(field uint32) Format { return max(Format(field), Format1) }

// IsSupported reports whether this build can read data of format f.
func (f Format) IsSupported() bool { return Format1 <= f && f <= NewestFormat }
