package gateway

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/google/uuid"
	"github.com/versity/versitygw/s3err"

	"github.com/vulcan-fs/vulcan/client"
)

// The entries of an upload's directory.
const (
	// descriptionName has the key, the headers and the checksum algorithm in its record.
	descriptionName = "description"
	// partsName has a file for each part, until the upload ends.
	partsName = "parts"
	// objectPrefix begins the name of a joined object that is not published yet.
	objectPrefix    = "object-"
	claimPrefix     = "claim-"
	withdrawnPrefix = "withdrawn-"
)

// upload is a multipart upload. Its directory is .vulcan-s3/UID/ID in the bucket. For a key in a nested project,
// that is a symbolic link to the same path in the project.
//
// A completion or an abort first creates a claim, which is numbered and never changes. A completion's claim names a
// joined object, and one rename then either publishes that object or withdraws it. Claim N+1 is created only after
// the withdrawal of claim N. An upload therefore has one outcome and publishes at most once, and any gateway can
// continue after a crash. A lock would delay that until the session of the crashed gateway expires.
type upload struct {
	*bucket
	id, directory string
	description   record
}

// newUploadID returns a UUID of version 7, whose first 48 bits are the milliseconds of created.
func newUploadID(created time.Time) string {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(created.UnixMilli()))[2:])
	return id.String()
}

// parseUploadID returns when an upload was created. Its id is a UUID of version 7.
func parseUploadID(id string) (time.Time, error) {
	parsed, err := uuid.Parse(id)
	if err != nil || parsed.String() != id {
		return time.Time{}, s3err.GetNoSuchUploadErr(id)
	}
	return time.Unix(parsed.Time().UnixTime()), nil
}

func (b *bucket) createUpload(description record) (*upload, error) {
	// This file proves the write permission at the key, before root creates anything.
	file, nearestDirectory, err := b.createTemporary(description.Key)
	if err != nil {
		return nil, err
	}
	defer b.removeEmptyParents(description.Key)
	defer file.Discard()
	top, err := b.findProjectTop(nearestDirectory)
	if err != nil {
		return nil, err
	}
	id := newUploadID(b.files.GetTime())
	u := &upload{bucket: b, id: id, directory: b.getUserDirectory(".") + "/" + id, description: description}
	directory := b.getUserDirectory(top) + "/" + id
	if top != "." {
		err = b.createInStaging(".", func() error { return b.files.Symlink(b.ctx, "../../"+directory, u.directory) })
	}
	if err == nil {
		err = b.createInStaging(top, func() error { return b.files.Mkdir(b.ctx, directory, 0o700) })
	}
	if err == nil {
		err = b.files.Mkdir(b.ctx, u.getPath(partsName), 0o700)
	}
	if err == nil {
		_, err = writeRecord(file.File, description)
	}
	if err == nil {
		err = file.Publish(u.getPath(descriptionName), false)
	}
	return u, err
}

func (b *bucket) createInStaging(top string, create func() error) error {
	return retryWhileRemoved(func() error {
		if err := b.createUserDirectory(top); err != nil {
			return err
		}
		return create()
	})
}

// openUpload returns one of the user's uploads, which may have ended.
func (b *bucket) openUpload(id string) (*upload, error) {
	if _, err := parseUploadID(id); err != nil {
		return nil, err
	}
	u := &upload{bucket: b, id: strings.Clone(id), directory: b.getUserDirectory(".") + "/" + id}
	description, err := b.describeFile(u.getPath(descriptionName))
	if err != nil {
		return nil, u.convertAbsence(err)
	}
	u.description = description.record
	return u, nil
}

func (u *upload) getPath(name string) string { return u.directory + "/" + name }

func (u *upload) getNumberedPath(prefix string, number int) string {
	return u.getPath(prefix + strconv.Itoa(number))
}

func (u *upload) getPartPath(number int) string { return u.getNumberedPath(partsName+"/", number) }

func (u *upload) convertAbsence(err error) error {
	if isAbsent(err) {
		return s3err.GetNoSuchUploadErr(u.id)
	}
	return err
}

// saveFile creates a file below the upload's directory.
func (u *upload) saveFile(filePath string, mayReplace bool, fill fillFunc) (r record, info fs.FileInfo, err error) {
	file, err := u.files.CreateTemporary(u.ctx, path.Dir(filePath), 0o600)
	if err != nil {
		return r, nil, u.convertAbsence(err)
	}
	defer file.Discard()
	if r, err = fill(file.File); err == nil {
		info, err = writeRecord(file.File, r)
	}
	if err == nil {
		err = file.Publish(filePath, mayReplace)
	}
	if !isAbsent(err) {
		return r, info, err
	}
	// The cluster also removes the temporary file when this gateway's session expires.
	current, claimErr := u.findClaim()
	exists, statErr := u.checkExistence(path.Dir(filePath))
	if current.record == nil && exists || claimErr != nil || statErr != nil {
		return r, info, cmp.Or(claimErr, statErr, errTemporaryFileRemoved)
	}
	return r, info, u.convertAbsence(err)
}

// claim is an attempt to end an upload. Its record has no ObjectName for an abort.
type claim struct {
	number int
	*record
}

// findClaim returns the first claim that is not withdrawn. Its record is nil if it does not exist yet.
func (u *upload) findClaim() (claim, error) {
	for number := 0; ; number++ {
		file, err := u.describeFile(u.getNumberedPath(claimPrefix, number))
		if isAbsent(err) {
			return claim{number: number}, nil
		} else if err != nil {
			return claim{}, err
		}
		found := claim{number, &file.record}
		if isWithdrawn, err := u.checkExistence(u.getNumberedPath(withdrawnPrefix, number)); !isWithdrawn {
			return found, err
		}
	}
}

func (u *upload) checkExistence(path string) (bool, error) {
	_, err := u.files.Lstat(u.ctx, path)
	if isAbsent(err) {
		return false, nil
	}
	return err == nil, err
}

// createClaim reports false if another request has created the claim with that number.
func (u *upload) createClaim(c claim) (bool, error) {
	_, _, err := u.saveFile(u.getNumberedPath(claimPrefix, c.number), false,
		func(*client.File) (record, error) { return *c.record, nil })
	if errors.Is(err, syscall.EEXIST) {
		return false, nil
	}
	return err == nil, err
}

// createAbortClaim is createClaim that needs no quota. It links the description, which has no ObjectName.
func (u *upload) createAbortClaim(number int) (bool, error) {
	err := u.files.Link(u.ctx, u.getPath(descriptionName), u.getNumberedPath(claimPrefix, number))
	if errors.Is(err, syscall.EEXIST) {
		return false, nil
	}
	return err == nil, u.convertAbsence(err)
}

// withdrawClaim prevents the publication of a completion's object, and reports whether it came too late.
func (u *upload) withdrawClaim(c claim) (isPublished bool, err error) {
	withdrawnPath := u.getNumberedPath(withdrawnPrefix, c.number)
	if err := u.files.Rename(u.ctx, u.getPath(c.ObjectName), withdrawnPath); err == nil {
		_ = u.files.Truncate(u.ctx, withdrawnPath, 0) // A failure only delays the release of its quota.
		return false, nil
	} else if !isRemoved(err) {
		return false, err
	}
	if isWithdrawn, err := u.checkExistence(withdrawnPath); isWithdrawn || err != nil {
		return false, err
	}
	// Both names are also absent after expiry, which renames the directory before it removes any entry.
	_, err = u.files.Stat(u.ctx, u.directory)
	return err == nil, u.convertAbsence(err)
}

// abort fails with NoSuchUpload if the upload was completed.
func (u *upload) abort() error {
	for {
		c, err := u.findClaim()
		var hasEnded bool
		switch {
		case err != nil:
		case c.record == nil:
			hasEnded, err = u.createAbortClaim(c.number)
		case c.ObjectName == "":
			hasEnded = true
		default:
			if hasEnded, err = u.withdrawClaim(c); hasEnded {
				return cmp.Or[error](u.removeParts(), s3err.GetNoSuchUploadErr(u.id))
			}
		}
		if err != nil {
			return err
		}
		if hasEnded {
			return u.removeParts()
		}
	}
}

// removeParts frees the space of an upload that has ended. The claims stay, and answer repeated requests.
func (u *upload) removeParts() (err error) {
	entries, err := u.files.ReadDir(u.ctx, u.directory)
	if err != nil {
		return u.convertAbsence(err)
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), objectPrefix) {
			if err := u.files.Unlink(u.ctx, u.getPath(entry.Name())); err != nil && !isRemoved(err) {
				return err
			}
		}
	}
	for range maxAttemptCount {
		if err = u.files.RemoveAll(u.ctx, u.getPath(partsName)); !errors.Is(err, syscall.ENOTEMPTY) {
			break
		}
	}
	return cmp.Or(err, u.removeKey())
}

// removeKey leaves the description without the key and the headers. Without the hash of its block list, the record
// is shorter than before, and needs no quota.
func (u *upload) removeKey() error {
	description, err := u.openFile(u.getPath(descriptionName))
	if err != nil {
		return ignoreAbsence(err)
	}
	defer description.Discard()
	if description.Key == "" {
		return nil
	}
	encoded, err := json.Marshal(record{
		Inode: description.Inode, Version: description.Version, KeyHash: description.Key.getHash(),
		Checksum: description.Checksum,
	})
	if err == nil {
		err = description.SetXattr(recordXattr, encoded)
	}
	return ignoreAbsence(err)
}
