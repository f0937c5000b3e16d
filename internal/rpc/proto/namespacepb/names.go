package namespacepb

import (
	"bytes"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// ValidateName returns an error unless a directory can have an entry with this name.
func ValidateName(name []byte) error {
	switch {
	case len(name) > MaxNameLength:
		return fserr.FromErrno(syscall.ENAMETOOLONG)
	case len(name) == 0 || string(name) == "." || string(name) == ".." || bytes.ContainsAny(name, "/\x00"):
		return fserr.New(fserr.Invalid, "%q is not a valid entry name", name)
	default:
		return nil
	}
}
