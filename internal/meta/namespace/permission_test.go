package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestLinkXattrAndDeviceRulesBeginWithFormat2(t *testing.T) {
	for _, format := range []version.Format{version.Format1, version.Format2} {
		c := namespacetest.NewClusterWithFormat(t, 2, 1, format).NewClient()
		local, remote := c.MakeDirectory(root, "local", 0), c.MakeDirectory(root, "remote", 1)
		secret := c.Mutate(newCreate(local, "secret", syscall.S_IFREG|0o600)).Entry
		fifo := c.Mutate(newCreate(local, "fifo", syscall.S_IFIFO|0o666)).Entry
		c.Caller = &namespacepb.Caller{Uid: 1001, Gid: 1001, CheckPermissions: true}
		for operation, expected := range map[any]error{
			&namespacepb.Link{Directory: local, Name: []byte("link"), Entry: secret}:  syscall.EPERM,
			&namespacepb.Link{Directory: remote, Name: []byte("link"), Entry: secret}: syscall.EPERM,
			&namespacepb.SetXattr{Inode: local, Name: []byte("security.capability")}:  syscall.ENOTSUP,
			&namespacepb.SetXattr{Inode: fifo.Inode, Name: []byte("user.sample")}:     syscall.EPERM,
			newCreate(remote, "disk", syscall.S_IFBLK|0o666):                          syscall.EPERM,
		} {
			if format == version.Format1 {
				expected = nil
			}
			require.ErrorIs(t, c.TryMutate(operation), expected, "format %d: %v", format, operation)
		}
	}
}

func TestShardRefusesMalformedACL(t *testing.T) {
	changes := &namespacepb.AttributeChanges{DefaultAcl: &namespacepb.ACLChange{Value: []byte("u::rwx")}}
	require.ErrorIs(t, newClient(t, 1).TryMutate(&namespacepb.SetAttributes{Inode: root, Changes: changes}),
		syscall.EINVAL)
}
