package treeclient

import (
	"io/fs"
	"syscall"
)

var fileTypes = map[uint32]fs.FileMode{
	syscall.S_IFDIR:  fs.ModeDir,
	syscall.S_IFLNK:  fs.ModeSymlink,
	syscall.S_IFIFO:  fs.ModeNamedPipe,
	syscall.S_IFSOCK: fs.ModeSocket,
	syscall.S_IFBLK:  fs.ModeDevice,
	syscall.S_IFCHR:  fs.ModeDevice | fs.ModeCharDevice,
}

var specialBits = [...]struct {
	posixBit uint32
	modeBit  fs.FileMode
}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}

// DecodeMode converts a POSIX mode, with its type.
func DecodeMode(posixMode uint32) fs.FileMode {
	mode := fs.FileMode(posixMode).Perm() | fileTypes[posixMode&syscall.S_IFMT]
	for _, bits := range specialBits {
		if posixMode&bits.posixBit != 0 {
			mode |= bits.modeBit
		}
	}
	return mode
}

// EncodePermissions returns the POSIX permission, set-id and sticky bits of mode.
func EncodePermissions(mode fs.FileMode) uint32 {
	posixMode := uint32(mode.Perm())
	for _, bits := range specialBits {
		if mode&bits.modeBit != 0 {
			posixMode |= bits.posixBit
		}
	}
	return posixMode
}
