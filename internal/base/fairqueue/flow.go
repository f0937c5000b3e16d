// Package fairqueue shares a saturated resource among users, and each user's share among that user's clients.
//
// One scheduler orders the waiters of two kinds of queue. A Semaphore has a given size. A Window finds its size from
// the latency of the calls that it admits, so that the backlog waits in the scheduler and not in the resource.
// Both are work-conserving: a flow that is alone may use everything. journal/fair-sharing.md has the measurements.
package fairqueue

import (
	"context"
	"strconv"
)

// User identifies whose work a call is. It is a uid plus 1, or NoUser.
type User uint32

// NoUser is the user of background work, and of clients that name none.
const NoUser User = 0

// NewUser returns the User of uid.
func NewUser(uid uint32) User { return User(uid + 1) }

// GetUID is the inverse of NewUser.
func (u User) GetUID() uint32 { return uint32(u) - 1 }

// String returns the uid, or "" for NoUser.
func (u User) String() string {
	if u == NoUser {
		return ""
	}
	return strconv.FormatUint(uint64(u.GetUID()), 10)
}

// UserKey is the context key of a *User. A context that implements Value itself can answer it without an allocation.
type UserKey struct{}

// WithUser returns a context whose work belongs to user.
func WithUser(ctx context.Context, user User) context.Context {
	if user == NoUser {
		return ctx
	}
	return context.WithValue(ctx, UserKey{}, &user)
}

// GetUser returns the user of ctx, or NoUser.
func GetUser(ctx context.Context) User {
	if user, hasUser := ctx.Value(UserKey{}).(*User); hasUser {
		return *user
	}
	return NoUser
}

// Class separates the calls of one user on one client, so that its cheap calls do not wait behind its costly ones.
type Class uint8

const classCount = 6

// Flow is a sequence of calls that wait in the order of their arrival.
type Flow struct {
	User   User
	Client string
	// Class is below 6.
	Class Class
}

// Weights has the shares that differ from 1. A client with a weight competes with whole users, whoever uses it.
// The value is immutable, and nil is valid.
type Weights struct {
	Users   map[User]float64
	Clients map[string]float64
}
