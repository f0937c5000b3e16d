package namespace_test

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const root = namespacetest.Root

func newClient(t *testing.T, shardCount int) *namespacetest.Client {
	return namespacetest.NewCluster(t, shardCount, 1).NewClient()
}

func newCreate(directory uint64, name string, mode uint32) *namespacepb.Create {
	return &namespacepb.Create{Directory: directory, Name: []byte(name), Mode: mode}
}

func newUnlink(directory uint64, name string) *namespacepb.Remove {
	return &namespacepb.Remove{Directory: directory, Name: []byte(name)}
}

func endSessions(c *namespacetest.Client, request *namespacepb.EndSessionsRequest) {
	for _, shard := range c.Shards {
		require.NoError(c.T, shard.Apply(&shardpb.Command{
			Action: &shardpb.Command_EndSessions{EndSessions: request},
		}).Err)
	}
}

func TestMutationTakesEffectOnce(t *testing.T) {
	c := newClient(t, 1)
	create := c.NewRequest(newCreate(root, "file", syscall.S_IFREG))
	first, err := c.Send(create, nil)
	require.NoError(t, err)
	other := c.NewClient()
	refused := other.NewRequest(newCreate(root, "file", syscall.S_IFREG))
	_, err = other.Send(refused, nil)
	require.ErrorIs(t, err, syscall.EEXIST)
	c.NewClient().Mutate(newUnlink(root, "file"))

	repeated, err := c.Send(create, nil)
	require.NoError(t, err)
	require.True(t, first.EqualVT(repeated))
	_, err = other.Send(refused, nil)
	require.ErrorIs(t, err, syscall.EEXIST)
	c.CreateFile(root, "next")
	_, err = c.Send(create, nil)
	fserrtest.RequireKind(t, err, fserr.Conflict)
	_, err = c.Lookup(root, "file")
	require.ErrorIs(t, err, syscall.ENOENT)
}

func TestEndedSessionIsRefused(t *testing.T) {
	listed := newClient(t, 1)
	old, live := listed.NewClient(), listed.NewClient()
	listed.CreateFile(root, "a")
	old.CreateFile(root, "b")
	endSessions(listed, &namespacepb.EndSessionsRequest{Sessions: []uint64{uint64(listed.Session)}})
	fserrtest.RequireKind(t, listed.TryMutate(newUnlink(root, "a")), fserr.SessionExpired)
	endSessions(listed, &namespacepb.EndSessionsRequest{EndedBelow: uint64(live.Session)})
	fserrtest.RequireKind(t, listed.TryMutate(newUnlink(root, "a")), fserr.SessionExpired)
	fserrtest.RequireKind(t, old.TryMutate(newUnlink(root, "a")), fserr.SessionExpired)
	live.Mutate(newUnlink(root, "a"))
}

func TestCreateThatLosesRaceOpensWinner(t *testing.T) {
	c := newClient(t, 1)
	winner := c.CreateFile(root, "file")
	create := newCreate(root, "file", syscall.S_IFREG)
	create.OpenExisting = true
	response := c.Mutate(create)
	require.True(t, response.Existed)
	require.Equal(t, winner, response.State.Attributes.Inode)
}

// interruptedReader calls interrupt once, after its first read.
type interruptedReader struct {
	pebble.Reader
	interrupt func()
}

func (r *interruptedReader) Get(key []byte) ([]byte, io.Closer, error) {
	value, closer, err := r.Reader.Get(key)
	if interrupt := r.interrupt; interrupt != nil {
		r.interrupt = nil
		interrupt()
	}
	return value, closer, err
}

func TestLookupThatRacesReplacingRenameRereadsEntry(t *testing.T) {
	c := newClient(t, 1)
	c.CreateFile(root, "file")
	replacement := c.CreateFile(root, "temporary")
	c.Shards[0].ChangeLeader() // Empties the caches.
	database := &interruptedReader{Reader: c.Database, interrupt: func() {
		c.Mutate(namespacetest.NewRename(root, "temporary", root, "file"))
	}}
	response, err := c.Shards[0].Machine.NewReader(database).Lookup(&namespacepb.LookupRequest{
		Directory: root, Name: []byte("file"),
	})
	require.NoError(t, err)
	require.Equal(t, replacement, response.State.Attributes.Inode)
}

func TestListingIsPagedInNameOrder(t *testing.T) {
	c := newClient(t, 1)
	var expected, actual []string
	for index := range 25 {
		expected = append(expected, fmt.Sprintf("\xff%02d", index))
		c.CreateFile(root, expected[index])
	}
	request := &namespacepb.ReadDirectoryRequest{Directory: root, Limit: 5, WithStates: true}
	for isEnd := false; !isEnd; {
		page, err := c.Shards[0].NewReader().ReadDirectory(request)
		require.NoError(t, err)
		require.Len(t, page.Entries, 5)
		for _, entry := range page.Entries {
			require.Equal(t, entry.Entry.Inode, entry.State.Attributes.Inode)
			actual, request.AfterName = append(actual, string(entry.Name)), entry.Name
		}
		isEnd = page.End
	}
	require.Equal(t, expected, actual)
}

func TestSpecialFilesKeepTheirTypes(t *testing.T) {
	c := newClient(t, 1)
	for _, fileType := range []uint32{syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK} {
		create := newCreate(root, fmt.Sprint(fileType), fileType|0o600)
		create.Device = 7
		attributes := c.GetAttributes(c.Mutate(create).Entry.Inode)
		require.Equal(t, []uint32{fileType | 0o600, 7}, []uint32{attributes.Mode, attributes.Device})
		require.ErrorIs(t, c.TryMutate(&namespacepb.Commit{Inode: attributes.Inode}), syscall.EINVAL)
	}
	state := c.Mutate(&namespacepb.Create{
		Directory: root, Name: []byte("link"), Mode: syscall.S_IFLNK, SymlinkTarget: []byte("target"),
	}).State
	require.Equal(t, "target", string(state.SymlinkTarget))
	require.EqualValues(t, 6, state.Attributes.Size)
}

func TestMalformedMutationsAreRefused(t *testing.T) {
	c := newClient(t, 1)
	hash := make([]byte, 32)
	for _, testCase := range []struct {
		operation any
		expected  syscall.Errno
	}{
		{newCreate(root, strings.Repeat("x", 256), syscall.S_IFREG), syscall.ENAMETOOLONG},
		{newCreate(root, "a/b", syscall.S_IFREG), syscall.EINVAL},
		{newCreate(root, "..", syscall.S_IFREG), syscall.EINVAL},
		{newCreate(root, "untyped", 0o644), syscall.EINVAL},
		{newCreate(0, "a", syscall.S_IFREG), syscall.EINVAL},
		{&namespacepb.Link{Directory: root, Name: []byte("a")}, syscall.EINVAL},
		{
			&namespacepb.Link{
				Directory: root, Name: []byte("a"), Entry: &namespacepb.Entry{Inode: root, Type: syscall.S_IFREG},
			}, syscall.EPERM,
		},
		{&namespacepb.SetAttributes{Inode: root}, syscall.EINVAL},
		{&namespacepb.SetLock{Inode: root}, syscall.EINVAL},
		{&namespacepb.Commit{Inode: root, Size: namespacepb.MaxFileSize + 1}, syscall.EFBIG},
		{
			&namespacepb.Commit{Inode: root, Size: 9, Extents: []*namespacepb.Extent{{Offset: 5, Length: 1<<64 - 1}}},
			syscall.EINVAL,
		},
		{
			&namespacepb.Commit{
				Inode: root, Size: 9, Extents: []*namespacepb.Extent{{Length: 5}, {Offset: 4, Length: 1}},
			}, syscall.EINVAL,
		},
		{
			&namespacepb.Commit{
				Inode: root, Size: 9, Extents: []*namespacepb.Extent{{Length: 5, Hash: hash, BlockLength: 4}},
			}, syscall.EINVAL,
		},
		{
			&namespacepb.UpdateHold{Inode: root, HoldId: 1, AddBlocks: []*namespacepb.StampedBlock{{Hash: hash[1:]}}},
			syscall.EINVAL,
		},
	} {
		require.Equal(t, testCase.expected, fserr.ToErrno(c.TryMutate(testCase.operation)), "%v", testCase.operation)
	}
}

func TestUnknownCommandVersionIsRefusedByName(t *testing.T) {
	c := newClient(t, 1)
	encoded, err := (&shardpb.Command{FormatVersion: 99}).MarshalVT()
	require.NoError(t, err)
	_, err = namespace.NewMachine(1).Apply(c.Database.NewIndexedBatch(), 1, encoded)
	require.ErrorContains(t, err, "format version 99")
}

func newUser(c *namespacetest.Client, uid uint32, groups ...uint32) *namespacetest.Client {
	user := c.NewClient()
	user.Caller = &namespacepb.Caller{Uid: uid, Gid: uid, Groups: groups, CheckPermissions: true}
	return user
}

func newChange(inode uint64, changes *namespacepb.AttributeChanges) *namespacepb.SetAttributes {
	return &namespacepb.SetAttributes{Inode: inode, Changes: changes}
}

func TestDirectoryPermissions(t *testing.T) {
	c := newClient(t, 3)
	alice, bob := newUser(c, 1000, 50), newUser(c, 1001)
	require.ErrorIs(t, alice.TryMutate(newCreate(root, "file", syscall.S_IFREG)), syscall.EACCES)

	group := c.MakeDirectory(root, "group", 0)
	c.Mutate(newChange(group, &namespacepb.AttributeChanges{Mode: new(uint32(0o2770)), Gid: new(uint32(50))}))
	child := c.GetAttributes(alice.MakeDirectory(group, "child", 2))
	require.Equal(t, []uint32{1000, 50, syscall.S_IFDIR | 0o2777}, []uint32{child.Uid, child.Gid, child.Mode})
	_, err := bob.Lookup(group, "child")
	require.ErrorIs(t, err, syscall.EACCES)
	require.ErrorIs(t, bob.TryMutate(namespacetest.NewRename(group, "child", child.Inode, "x")), syscall.EACCES)

	// The entry, its inode and the destination are on three shards.
	sticky := c.MakeDirectory(root, "sticky", 1)
	c.Mutate(newChange(sticky, &namespacepb.AttributeChanges{Mode: new(uint32(0o1777))}))
	alice.CreateFile(group, "file")
	alice.Mutate(namespacetest.NewRename(group, "file", sticky, "file"))
	require.ErrorIs(t, bob.TryMutate(newUnlink(sticky, "file")), syscall.EPERM)
	require.ErrorIs(t, bob.TryMutate(namespacetest.NewRename(sticky, "file", child.Inode, "file")), syscall.EPERM)
	alice.Mutate(namespacetest.NewRename(sticky, "file", child.Inode, "file"))
	c.CheckStructure()
}

func TestOwnershipRules(t *testing.T) {
	c := newClient(t, 1)
	alice, bob := newUser(c, 1000, 50), newUser(c, 1001)
	file := alice.CreateFile(c.MakeDirectory(root, "shared", 0), "file")
	require.ErrorIs(t, bob.TryMutate(newChange(file, &namespacepb.AttributeChanges{Mode: new(uint32(0o777))})),
		syscall.EPERM)
	require.ErrorIs(t, bob.TryMutate(newChange(file, &namespacepb.AttributeChanges{MtimeNow: true})), syscall.EACCES)
	require.ErrorIs(t, alice.TryMutate(newChange(file, &namespacepb.AttributeChanges{Uid: new(uint32(1001))})),
		syscall.EPERM)
	require.ErrorIs(t, alice.TryMutate(newChange(file, &namespacepb.AttributeChanges{Gid: new(uint32(51))})),
		syscall.EPERM)
	before := alice.Mutate(newChange(file, &namespacepb.AttributeChanges{Mode: new(uint32(0o6777))})).State.Attributes
	bob.Mutate(newChange(file, &namespacepb.AttributeChanges{MtimeNow: true}))
	require.ErrorIs(t, bob.TryMutate(newChange(file, &namespacepb.AttributeChanges{MtimeNs: new(int64(1))})),
		syscall.EPERM)
	after := alice.Mutate(newChange(file, &namespacepb.AttributeChanges{Gid: new(uint32(50))})).State.Attributes
	require.EqualValues(t, syscall.S_IFREG|0o777, after.Mode)
	require.Greater(t, after.CtimeNs, before.CtimeNs)
}

func TestXattrs(t *testing.T) {
	c := newClient(t, 1)
	file, name := c.CreateFile(root, "file"), []byte("user.a")
	require.ErrorIs(t, c.TryMutate(&namespacepb.SetXattr{Inode: file, Name: name, MustExist: true}), syscall.ENODATA)
	c.Mutate(&namespacepb.SetXattr{Inode: file, Name: name})
	require.ErrorIs(t, c.TryMutate(&namespacepb.SetXattr{Inode: file, Name: name, MustCreate: true}), syscall.EEXIST)
	require.EqualValues(t, 1,
		c.Mutate(&namespacepb.SetXattr{Inode: file, Name: name, Value: []byte("v")}).State.Attributes.XattrCount)
	reader := c.Shards[0].NewReader()
	value, err := reader.GetXattr(&namespacepb.GetXattrRequest{Inode: file, Name: name})
	require.NoError(t, err)
	require.Equal(t, "v", string(value.Value))
	names, err := reader.ListXattrs(&namespacepb.ListXattrsRequest{Inode: file})
	require.NoError(t, err)
	require.Equal(t, [][]byte{name}, names.Names)
	c.Mutate(&namespacepb.SetXattr{Inode: file, Name: name, Remove: true})
	_, err = reader.GetXattr(&namespacepb.GetXattrRequest{Inode: file, Name: name})
	require.ErrorIs(t, err, syscall.ENODATA)
}

func TestLocksConflictByRangeAndEndWithSession(t *testing.T) {
	const (
		shared    = namespacepb.LockType_LOCK_TYPE_SHARED
		exclusive = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
		unlock    = namespacepb.LockType_LOCK_TYPE_UNLOCK
	)
	a := newClient(t, 1)
	b, file := a.NewClient(), a.CreateFile(root, "file")
	setLock := func(c *namespacetest.Client, lockType namespacepb.LockType, start, end uint64) error {
		return c.TryMutate(&namespacepb.SetLock{
			Inode: file, Lock: &namespacepb.Lock{Owner: 1, Type: lockType, Start: start, End: end},
		})
	}
	require.NoError(t, setLock(a, exclusive, 0, 99))
	require.NoError(t, setLock(a, shared, 10, 19))
	require.NoError(t, setLock(a, unlock, 50, 59))
	require.NoError(t, setLock(b, shared, 10, 19))
	require.NoError(t, setLock(b, exclusive, 50, 59))
	require.ErrorIs(t, setLock(b, shared, 19, 20), syscall.EAGAIN)
	require.ErrorIs(t, setLock(b, exclusive, 15, 15), syscall.EAGAIN)
	require.ErrorIs(t, setLock(a, exclusive, 15, 15), syscall.EAGAIN)
	b.Mutate(&namespacepb.SetLock{
		Inode: file, Lock: &namespacepb.Lock{Type: exclusive, Class: namespacepb.LockClass_LOCK_CLASS_FLOCK},
	})

	endSessions(a, &namespacepb.EndSessionsRequest{Sessions: []uint64{uint64(a.Session)}})
	require.NoError(t, setLock(b, exclusive, 0, 1<<64-1))
	fserrtest.RequireKind(t, a.TryMutate(&namespacepb.Commit{Inode: file}), fserr.SessionExpired)
}
