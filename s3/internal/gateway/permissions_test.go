package gateway

import (
	"io/fs"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

func (f *fixture) replaceMetadata(key, value string) {
	f.Helper()
	_, err := f.s3.CopyObject(f.Context(), &s3.CopyObjectInput{
		Bucket: bucketName, Key: &key, CopySource: new("runs/" + key),
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"mtime": value},
	})
	require.NoError(f, err)
	require.Equal(f, map[string]string{"mtime": value}, f.headObject(key).Metadata)
}

func TestMetadataUpdateChangesOnlyTheRecord(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("file", "data"), f.files.Chmod(ctx, "file", 0o600),
		f.files.Link(ctx, "file", "link"))
	f.replaceMetadata("file", "1")
	require.Equal(t, computeETag("data"), f.requireObject("file", "data"))
	require.Equal(t, uint32(2), getAttributes(f.statPath("file")).LinkCount)
	f.actAs(bob).requireGetCode("AccessDenied", "file")

	require.NoError(t, f.files.Chmod(ctx, "file", 0o400))
	f.replaceMetadata("file", "2")
	f.requireObject("file", "data")
	f.actAs(bob).requireGetCode("AccessDenied", "file")
}

func TestCopyHasTheReadersOfItsSource(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	colleague := config.S3Key{AccessKey: "carol", SecretKey: "carol-test-secret", UID: 1003, GID: alice.GID}
	member := alice
	member.AccessKey, member.Groups = "member", []uint32{sharedGID}
	settings := f.newSettings()
	settings.Keys[colleague.AccessKey], settings.Keys[member.AccessKey] = colleague, member
	require.NoError(t, f.server.Reload(settings))
	newACL := func(bobAccess, otherAccess posix.Access) posix.ACL {
		return posix.EncodeACL(posix.ACLEntry{Tag: posix.TagOwner, Access: 6},
			posix.ACLEntry{Tag: posix.TagUser, ID: bob.UID, Access: bobAccess},
			posix.ACLEntry{Tag: posix.TagOwningGroup, Access: otherAccess},
			posix.ACLEntry{Tag: posix.TagMask, Access: 4}, posix.ACLEntry{Tag: posix.TagOther, Access: otherAccess})
	}
	f.requireSuccess(f.putObject("inherited/", ""),
		f.files.SetXattr(ctx, "inherited", posix.DefaultACLXattr, newACL(4, 4)))
	for name, source := range map[string]struct {
		copier                       config.S3Key
		mode                         fs.FileMode
		gid                          uint32
		acl                          posix.ACL
		canBobRead, canColleagueRead bool
	}{
		"public":        {alice, 0o644, sharedGID, nil, true, true},
		"private":       {alice, 0o600, alice.GID, nil, false, false},
		"own-group":     {alice, 0o640, alice.GID, nil, false, true},
		"other-group":   {member, 0o640, sharedGID, nil, true, false},
		"foreign-group": {alice, 0o640, sharedGID, nil, false, false},
		"granting-acl":  {alice, 0o640, alice.GID, newACL(4, 0), true, false},
		"denying-acl":   {alice, 0o644, alice.GID, newACL(0, 4), false, true},
	} {
		f.requireSuccess(f.putObject(name, "data"), f.files.Chown(ctx, name, -1, int(source.gid)),
			f.files.Chmod(ctx, name, source.mode))
		if source.acl != nil {
			require.NoError(t, f.files.SetXattr(ctx, name, posix.AccessACLXattr, source.acl))
		}
		for _, prefix := range []string{"plain/" + name, "inherited/" + name} {
			copier := f.actAs(source.copier)
			u := copier.startUpload(prefix + ".parts")
			require.NoError(t, copier.copyPart(&u, "runs/"+name))
			f.requireSuccess(copier.completeUpload(u), copier.copyObject("runs/"+name, prefix+".copy"))
			for _, key := range []string{prefix + ".parts", prefix + ".copy"} {
				f.requireObject(key, "data")
				_, _, bobErr := f.actAs(bob).getObject(key)
				_, _, colleagueErr := f.actAs(colleague).getObject(key)
				require.Equal(t, [2]bool{source.canBobRead, source.canColleagueRead},
					[2]bool{bobErr == nil, colleagueErr == nil}, key)
			}
		}
	}
}

func TestCopyOfAGroupsFileKeepsTheRestrictionOfItsDirectory(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("source/file", "secret"), f.files.Chmod(ctx, "source/file", 0o640))
	for directoryMode, expected := range map[fs.FileMode]fs.FileMode{0o700: 0o600, 0o750: 0o640} {
		f.requireSuccess(f.files.Chmod(ctx, "source", directoryMode), f.copyObject("runs/source/file", "copy"))
		require.Equal(t, expected, f.statPath("copy").Mode())
	}
}

func TestCopyOutOfAPrivateDirectoryIsPrivate(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("patients/a/file", "data"), f.files.Chmod(f.Context(), "patients", 0o700),
		f.copyObject("runs/patients/a/file", "cohort/file"), f.copyObject("runs/patients/a/file", "patients/file"))
	f.actAs(bob).requireGetCode("AccessDenied", "cohort/file")
	require.Equal(t, fs.FileMode(0o644), f.statPath("patients/file").Mode())
}
