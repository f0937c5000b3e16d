package cachehelper

import (
	"encoding/binary"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// residencyWindowBytes is the length of the file that one call of mincore examines.
	residencyWindowBytes = 1 << 30
	// maxExaminedPageCount bounds the resident pages that one window may test.
	maxExaminedPageCount = 16
	// An entry of /proc/self/pagemap has these bits; see Documentation/admin-guide/mm/pagemap.rst of Linux.
	pagemapEntryBytes = 8
	pagemapExclusive  = 1 << 56
	pagemapPresent    = 1 << 63
)

// hasMappedPage reports whether another process has a page of the file in its page table. It drops the unused pages.
func hasMappedPage(descriptor int, size int64) (bool, error) {
	if err := unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED); err != nil {
		return false, os.NewSyscallError("fadvise", err)
	}
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return false, err
	}
	defer pagemap.Close()
	for offset := int64(0); offset < size; offset += residencyWindowBytes {
		length := int(min(size-offset, residencyWindowBytes))
		window, err := unix.Mmap(descriptor, offset, length, unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return false, os.NewSyscallError("mmap", err)
		}
		isMapped, err := hasSharedPage(window, pagemap)
		if _ = unix.Munmap(window); isMapped || err != nil { // The range is valid.
			return isMapped, err
		}
	}
	return false, nil
}

// hasSharedPage tests the resident pages of window. A pipe or a running call can also have kept a page resident.
func hasSharedPage(window []byte, pagemap *os.File) (bool, error) {
	pageBytes, address := os.Getpagesize(), uintptr(unsafe.Pointer(&window[0]))
	residency := make([]byte, (len(window)+pageBytes-1)/pageBytes)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, uintptr(len(window)), uintptr(unsafe.Pointer(&residency[0])))
	if errno != 0 {
		return false, os.NewSyscallError("mincore", errno)
	}
	examinedCount := 0
	for index := 0; index < len(residency) && examinedCount < maxExaminedPageCount; index++ {
		if residency[index]&1 == 0 {
			continue
		}
		// Unlike a load, mlock raises no SIGBUS if the page has been evicted since.
		if examinedCount++; unix.Mlock(window[index*pageBytes:][:1]) != nil {
			continue
		}
		var entry [pagemapEntryBytes]byte
		pageNumber := int64(address)/int64(pageBytes) + int64(index)
		if _, err := pagemap.ReadAt(entry[:], pageNumber*pagemapEntryBytes); err != nil {
			return false, err
		}
		if binary.NativeEndian.Uint64(entry[:])&(pagemapPresent|pagemapExclusive) == pagemapPresent {
			return true, nil
		}
	}
	return false, nil
}
