package gateway

import (
	"errors"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/versity/versitygw/s3err"

	"github.com/vulcan-fs/vulcan/client"
)

func describeError(code s3err.ErrorCode, description string) error {
	described := s3err.GetAPIError(code)
	described.Description = description
	return described
}

var errTemporaryFileRemoved = describeError(s3err.ErrInternalError,
	"The request's temporary file was removed. Repeat the request.")

// isRemoved reports whether a path, or an inode that a call had resolved, does not exist.
func isRemoved(err error) bool {
	return errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE)
}

// isAbsent reports whether a path names nothing.
func isAbsent(err error) bool {
	return isRemoved(err) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ELOOP)
}

var errorCodes = []struct {
	cause error
	code  s3err.ErrorCode
}{
	{fs.ErrPermission, s3err.ErrAccessDenied},
	{syscall.EROFS, s3err.ErrAccessDenied},
	{syscall.EEXIST, s3err.ErrPreconditionFailed},
	{syscall.EISDIR, s3err.ErrExistingObjectIsDirectory},
	{syscall.ENOTDIR, s3err.ErrObjectParentIsFile},
	{syscall.ELOOP, s3err.ErrObjectParentIsFile},
	{syscall.EDQUOT, s3err.ErrQuotaExceeded},
	{syscall.ENOSPC, s3err.ErrNoSpaceLeftOnDevice},
}

// convertError replaces *err with an S3 error. It logs those that the request has not caused.
func convertError(err *error) {
	if *err == nil {
		return
	}
	if converted, isConverted := errors.AsType[s3err.S3Error](*err); isConverted {
		*err = converted
		return
	}
	if errors.Is(*err, syscall.EXDEV) {
		*err = describeError(s3err.ErrInvalidRequest, "The key's project has changed meanwhile. Start a new upload.")
		return
	}
	for _, candidate := range errorCodes {
		if errors.Is(*err, candidate.cause) {
			*err = s3err.GetAPIError(candidate.code)
			return
		}
	}
	slog.Error("a request has failed", "error", *err)
	if errors.Is(*err, client.ErrUnavailable) {
		*err = describeError(s3err.ErrSlowDown, "The cluster is unavailable. The request may have taken effect.")
	} else {
		*err = s3err.GetAPIError(s3err.ErrInternalError)
	}
}
