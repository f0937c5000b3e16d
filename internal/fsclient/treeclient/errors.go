package treeclient

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// ErrUnavailable means that too few nodes answered before the timeout or the
// end of the context. A change that fails with it may still take effect.
var ErrUnavailable = errors.New("cluster unavailable")

// ConvertError replaces the internal error kinds with the public ones. An errno
// is returned bare, because os.IsNotExist and its peers do not unwrap.
func ConvertError(err error) error {
	classified, isClassified := errors.AsType[*fserr.Error](err)
	switch {
	case !isClassified || errors.Is(err, ErrUnavailable):
		return err
	case classified.Kind == fserr.POSIX:
		return classified.Errno
	case classified.Kind == fserr.Unavailable:
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	default:
		return fmt.Errorf("%w (%w)", err, fserr.ToErrno(err))
	}
}

// WrapPathError keeps the path of an error from deeper in a tree.
func WrapPathError(operation, path string, err error) error {
	if _, hasPath := errors.AsType[*fs.PathError](err); err == nil || hasPath {
		return err
	}
	return &fs.PathError{Op: operation, Path: path, Err: ConvertError(err)}
}
