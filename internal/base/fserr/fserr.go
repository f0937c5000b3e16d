// Package fserr defines the error type that crosses process boundaries. Its
// kind tells a caller whether and where to retry.
package fserr

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

// Kind classifies an error. The numbers are part of the wire format.
type Kind uint8

// The kinds of error.
const (
	// Internal is an unexpected failure, and the kind of any foreign error.
	Internal Kind = 0
	// POSIX is the definite result of a file operation; Error.Errno has it.
	POSIX Kind = 1
	// Unavailable is a transient failure. The outcome of the call is unknown.
	Unavailable Kind = 2
	// NotLeader means that another replica serves the call; see Error.Redirect.
	NotLeader Kind = 3
	// StaleMap means that the caller must refresh its cluster map.
	StaleMap Kind = 4
	// SessionExpired means that the caller's session has ended.
	SessionExpired Kind = 5
	// Fenced means that a stamp is below the shard's GC fence.
	Fenced Kind = 6
	// Conflict means that a precondition of the call no longer holds.
	Conflict Kind = 7
	// NotFound means that a block, version or other internal object is absent.
	NotFound Kind = 8
	// Corrupt means that data failed verification.
	Corrupt Kind = 9
	// NoSpace means that a disk is full.
	NoSpace Kind = 10
	// Overloaded means that the server refused the call without executing it.
	Overloaded Kind = 11
	// Invalid means that the request is malformed or exceeds a limit.
	Invalid Kind = 12
	// Denied means that the caller's certificate does not permit the call.
	Denied Kind = 13
	// Partitioned means that a directory is split, and the caller must address its partitions.
	Partitioned Kind = 14
)

var kindNames = [...]string{
	Internal:       "internal error",
	POSIX:          "POSIX error",
	Unavailable:    "unavailable",
	NotLeader:      "not the leader",
	StaleMap:       "stale cluster map",
	SessionExpired: "session expired",
	Fenced:         "fenced",
	Conflict:       "conflict",
	NotFound:       "not found",
	Corrupt:        "corrupt data",
	NoSpace:        "no space",
	Overloaded:     "overloaded",
	Invalid:        "invalid request",
	Denied:         "denied",
	Partitioned:    "the directory is split",
}

func (kind Kind) String() string {
	if int(kind) < len(kindNames) {
		return kindNames[kind]
	}
	return fmt.Sprintf("error kind %d", uint8(kind))
}

// Error is a classified error. RPC preserves all of its fields.
type Error struct {
	Kind Kind
	// Errno is set for the kind POSIX.
	Errno   syscall.Errno
	Message string
	// Redirect is the address of the node to ask instead, if one is known.
	Redirect string
}

// New returns an error of the given kind with a formatted message.
func New(kind Kind, format string, arguments ...any) *Error {
	return &Error{Kind: kind, Message: fmt.Sprintf(format, arguments...)}
}

// FromErrno returns an error of the kind POSIX.
func FromErrno(errno syscall.Errno) *Error {
	return &Error{Kind: POSIX, Errno: errno}
}

func (e *Error) Error() string {
	summary := e.Kind.String()
	if e.Errno != 0 {
		summary = e.Errno.Error()
	}
	if e.Message == "" {
		return summary
	}
	return summary + ": " + e.Message
}

// Unwrap returns the errno, so that errors.Is matches syscall.ENOENT and
// fs.ErrNotExist.
func (e *Error) Unwrap() error {
	if e.Errno == 0 {
		return nil
	}
	return e.Errno
}

// Is reports whether err wraps an Error of the given kind.
func Is(err error, kind Kind) bool {
	classified, ok := errors.AsType[*Error](err)
	return ok && classified.Kind == kind
}

// Classify returns the Error that represents the non-nil err on the wire.
// A wrapped errno is Internal, not POSIX: ENOENT from a node's own disk must
// not reach an application as the result of its lookup.
func Classify(err error) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // Only a bare errno is a result.
		return FromErrno(errno)
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return &Error{Kind: Unavailable, Message: err.Error()}
	}
	return &Error{Kind: Internal, Message: err.Error()}
}

// ToErrno returns the errno that an application receives for err, or 0 for nil.
func ToErrno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	switch classified := Classify(err); {
	case classified.Errno != 0:
		return classified.Errno
	case classified.Kind == NoSpace:
		return syscall.ENOSPC
	case classified.Kind == Invalid:
		return syscall.EINVAL
	case classified.Kind == Denied:
		return syscall.EACCES
	default:
		return syscall.EIO
	}
}
