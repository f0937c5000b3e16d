package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// temporaryPrefix begins the name of a file or tree that is being built.
const temporaryPrefix = ".vulcan-copy-"

// publishEntry calls build with a temporary name beside entry, and then renames
// the result to entry, unless that exists.
//
// An incomplete copy must never have the final name. A later restore would skip
// it, or after its removal would take it for the newest revision.
func (c *Client) publishEntry(ctx context.Context, entry entryName, build func(temporary entryName) error) error {
	if _, err := c.lookupEntry(ctx, entry); !errors.Is(err, syscall.ENOENT) {
		return cmp.Or[error](err, syscall.EEXIST)
	}
	temporary := entryName{entry.directory, temporaryPrefix + rand.Text()}
	err := build(temporary)
	if err == nil {
		_, err = c.meta.Rename(ctx, c.caller, &namespacepb.Rename{
			SourceDirectory: uint64(temporary.directory), SourceName: []byte(temporary.name),
			DestinationDirectory: uint64(entry.directory), DestinationName: []byte(entry.name), NoReplace: true,
		})
	}
	if err != nil {
		c.discardEntry(context.WithoutCancel(ctx), temporary)
	}
	return err
}

// discardEntry removes what publishEntry built, whatever modes it has been given.
// The caller has an error to report, so a failure only leaves the temporary name.
func (c *Client) discardEntry(ctx context.Context, temporary entryName) {
	root := c.WithUser(User{})
	if state, err := root.lookupEntry(ctx, temporary); err == nil {
		_ = root.newTreeWalk().removeTree(ctx, treeNode{entry: temporary, state: state})
	}
}
