package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

const (
	uploadLifetime = 7 * 24 * time.Hour
	// resultLifetime is how long an upload that has ended answers repeated requests.
	resultLifetime = 24 * time.Hour
	expiryInterval = time.Hour
	removedSuffix  = ".removed"
)

// expireUploads aborts the old uploads of all buckets, and removes old results. Gateways may run it concurrently.
func (f *fileBackend) expireUploads(now time.Time) error {
	var failures []error
	for name, directory := range f.settings.Load().Buckets {
		root, err := f.cluster.WithUser(client.User{}).Confine(f.ctx, directory)
		if err == nil {
			err = (&bucket{ctx: f.ctx, name: name, files: root}).expireUploads(now)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("bucket %s: %w", name, err))
		}
	}
	return errors.Join(failures...)
}

// expireUploads needs root's access to the bucket.
func (b *bucket) expireUploads(now time.Time) error {
	users, err := b.files.ReadDir(b.ctx, stagingName)
	failures := []error{ignoreAbsence(err)}
	for _, user := range users {
		uid, err := strconv.ParseUint(user.Name(), 10, 32)
		if err != nil || uid == 0 {
			continue
		}
		owned := &bucket{ctx: b.ctx, name: b.name, files: b.files, user: config.S3Key{UID: uint32(uid)}}
		entries, err := b.files.ReadDir(b.ctx, owned.getUserDirectory("."))
		failures = append(failures, ignoreAbsence(err))
		for _, entry := range entries {
			failures = append(failures, ignoreAbsence(owned.expireEntry(entry, now)))
		}
		owned.removeEmptyStaging(".")
	}
	return errors.Join(failures...)
}

func ignoreAbsence(err error) error {
	if isAbsent(err) || errors.Is(err, s3err.GetAPIError(s3err.ErrNoSuchUpload)) {
		return nil
	}
	return err
}

// openUserDirectory returns access to the user's directory at top. It acts as that user, who controls the entries,
// but needs none of the user's groups, which are unknown once a key has been deleted.
func (b *bucket) openUserDirectory(top string) (*bucket, error) {
	files, err := b.files.Confine(b.ctx, b.getUserDirectory(top))
	if err != nil {
		return nil, err
	}
	const overflowGID = 65534
	return &bucket{ctx: b.ctx, files: files.WithUser(client.User{UID: b.user.UID, GID: overflowGID})}, nil
}

func (b *bucket) expireEntry(entry fs.DirEntry, now time.Time) error {
	id := strings.TrimSuffix(entry.Name(), removedSuffix)
	created, err := parseUploadID(id)
	if err != nil || now.Sub(created) < resultLifetime {
		return err
	}
	index, err := b.openUserDirectory(".")
	if err != nil {
		return err
	}
	if entry.IsDir() {
		_, err := (&upload{bucket: index, id: id, directory: id}).expire(created, now)
		return err
	}
	target, err := index.files.Readlink(b.ctx, id)
	top, isUploadLink := strings.CutSuffix(strings.TrimPrefix(target, "../../"), "/"+b.getUserDirectory(".")+"/"+id)
	if err != nil || !isUploadLink {
		return err
	}
	project, err := b.openUserDirectory(top)
	isRemoved := isAbsent(err)
	if err == nil {
		isRemoved, err = (&upload{bucket: project, id: id, directory: id}).expire(created, now)
	}
	if !isRemoved {
		return err
	}
	b.removeEmptyStaging(top)
	return index.files.Unlink(b.ctx, id)
}

// expire reports whether the upload's directory is absent afterwards.
func (u *upload) expire(created, now time.Time) (isRemoved bool, err error) {
	isOpen, err := u.checkExistence(u.getPath(partsName))
	if isOpen && now.Sub(created) >= uploadLifetime {
		err = u.abort()
	}
	if isOpen || err != nil {
		return false, err
	}
	info, err := u.files.Lstat(u.ctx, u.directory)
	if err == nil {
		if now.Sub(info.ModTime()) < resultLifetime {
			return false, nil
		}
		err = u.files.Rename(u.ctx, u.directory, u.directory+removedSuffix)
	}
	if err = ignoreAbsence(err); err == nil {
		err = u.files.RemoveAll(u.ctx, u.directory+removedSuffix)
	}
	return err == nil, err
}
