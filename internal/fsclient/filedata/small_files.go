package filedata

import "github.com/vulcan-fs/vulcan/internal/cluster/blockcache"

// MaxSmallFileBytes is the size up to which a round trip takes longer than the transfer of a file.
const MaxSmallFileBytes = 256 << 10

// PrefetchSmallFile starts to fetch version into the cache, unless it is large. It does not block, and
// leaves any error to the read that meets it.
func (s *Store) PrefetchSmallFile(version Version) {
	if version.Size > MaxSmallFileBytes {
		return
	}
	var stream blockcache.Stream
	defer s.options.Cache.EndStream(&stream)
	extents, _ := decodeExtents(version.record.GetExtents())
	for _, saved := range extents {
		s.options.Cache.Prefetch(&stream, saved.toExtent().getBlockRange())
	}
}
