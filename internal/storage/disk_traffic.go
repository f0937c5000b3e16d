package storage

import "golang.org/x/sys/unix"

// getDiskTraffic returns the bytes that the process has read from and written to block devices. A hit in the page
// cache does not count.
func getDiskTraffic() (readBytes, writtenBytes uint64) {
	const sectorSize = 512
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return uint64(usage.Inblock) * sectorSize, uint64(usage.Oublock) * sectorSize
}
