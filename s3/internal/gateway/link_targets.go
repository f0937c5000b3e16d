package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/versity/versitygw/s3err"
)

// A move sends no copy if its destination has the size and the headers of its source, as a symbolic link to that source
// does. It only deletes the source. In S3, that leaves the other key's object, so a delete first makes the omitted copy
// for each link that may be such a destination.

var errLinkedDirectory = errors.New("the link is to its directory")

// recordListedLink remembers a link to the file that target describes, if it can be the destination of a directory's
// move. Such a move keeps names, and lists its source separately.
func (l *listing) recordListedLink(key string, target fs.FileInfo) error {
	targetKey, err := l.resolveSymlinks(key)
	isInListing := l.delimiter == "" && strings.HasPrefix(targetKey, l.prefix)
	if err == nil && !isInListing && strings.EqualFold(path.Base(key), path.Base(targetKey)) {
		file := l.identifyFile(target)
		l.backend.listedLinks.recordRead(file, l.name, objectKey(key), false)
		var directory fs.FileInfo
		directory, err = l.files.Stat(l.ctx, path.Dir(targetKey))
		if err == nil && len(l.backend.listedDirectories.listKeys(l.identifyFile(directory))) > 0 {
			l.backend.moveDestinations.recordRead(file, l.name, objectKey(key), false)
		}
	}
	if errors.Is(err, fs.ErrPermission) { // The link has been replaced.
		return nil
	}
	return ignoreAbsence(err)
}

// recordListedDirectory remembers a directory that can be the source of a move. Like recordListedLink, it writes its
// table before it reads the other, so at least one of two concurrent listings finds both.
func (l *listing) recordListedDirectory(key string, directory fs.FileInfo, children []fs.DirEntry) {
	l.backend.listedDirectories.recordRead(l.identifyFile(directory), l.name, objectKey(key), false)
	if !l.backend.listedLinks.hasRecentKeys() {
		return
	}
	for _, child := range children {
		if info, err := child.Info(); err == nil {
			file := l.identifyFile(info)
			for _, link := range l.backend.listedLinks.listKeys(file) {
				l.backend.moveDestinations.recordRead(file, link.bucketName, link.key, false)
			}
		}
	}
}

// preserveLinks precedes the delete of key, whose file info describes. If a link cannot be replaced, it refuses the
// delete until examinationTimeout after that link's examination.
func (b *bucket) preserveLinks(key objectKey, info fs.FileInfo) error {
	file := b.identifyFile(info)
	others := b.backend.moveDestinations.listKeys(file)
	if len(b.backend.examined.listKeys(file.selectKey(key))) > 0 {
		others = append(others, b.backend.examined.listKeys(file)...)
	}
	for _, other := range others {
		if other.bucketName == b.name && other.key == key {
			continue
		}
		otherBucket, err := b.backend.openBucketAs(b.user, other.bucketName)
		if _, isAbsent := errors.AsType[s3err.S3Error](err); isAbsent {
			continue
		}
		if err == nil {
			err = objectAddress{otherBucket, other.key}.preserveObject(objectAddress{b, key})
		}
		switch {
		case err == nil:
		case !errors.Is(err, errLinkedDirectory) && !errors.Is(err, fs.ErrPermission) &&
			!errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EDQUOT) && !errors.Is(err, syscall.ENOSPC):
			return err
		case time.Since(other.time) < examinationTimeout:
			return describeError(s3err.ErrAccessDenied, fmt.Sprintf("%q in the bucket %q reaches this file through a "+
				"symbolic link, and cannot become a copy of it (%v). Delete that link first, or repeat the delete %v "+
				"after the last HEAD or listing of it.", other.key, other.bucketName, err, examinationTimeout))
		}
	}
	return nil
}

// checkDependence reports whether a reaches the regular file at target, and would not after the delete of target.
func (a objectAddress) checkDependence(target objectAddress) (bool, error) {
	b := a.bucket
	entry, err := target.bucket.files.Lstat(b.ctx, string(target.key))
	if err != nil || !entry.Mode().IsRegular() {
		return false, err
	}
	reached, err := b.files.Stat(b.ctx, string(a.key))
	if err != nil || getAttributes(reached).Inode != getAttributes(entry).Inode {
		return false, err
	}
	if getAttributes(entry).LinkCount == 1 {
		return true, nil
	}
	resolved, err := b.resolveSymlinks(string(a.key))
	return target.isEqual(objectAddress{b, objectKey(resolved)}), err
}

// preserveObject makes a copy of target at a, if a depends on it. A concurrent put or delete of a prevails.
func (a objectAddress) preserveObject(target objectAddress) error {
	for range maxAttemptCount {
		link, err := a.bucket.files.Lstat(a.bucket.ctx, string(a.key))
		if err != nil {
			return ignoreAbsence(err)
		}
		if isDependent, err := a.checkDependence(target); !isDependent {
			return ignoreAbsence(err)
		}
		// An absence can also mean that the temporary file has ended with the gateway's session.
		err = a.replaceLink(link, target)
		if !isAbsent(err) && !errors.Is(err, s3err.GetAPIError(s3err.ErrNoSuchKey)) {
			return err
		}
	}
	return errTemporaryFileRemoved
}

func (a objectAddress) replaceLink(link fs.FileInfo, target objectAddress) error {
	b := a.bucket
	if link.Mode().Type() != fs.ModeSymlink {
		return errLinkedDirectory
	}
	source, err := target.openCopySource(a)
	if err != nil {
		return err
	}
	defer source.Discard()
	file, _, err := b.createTemporary(a.key)
	if err != nil {
		return err
	}
	defer b.removeEmptyParents(a.key)
	defer file.Discard()
	r, err := b.fillCopy(file.File, source, source.Headers, "")
	if err := cmp.Or(err, file.Sync()); err != nil {
		return err
	}
	if err := b.files.Chtimes(b.ctx, file.Name(), time.Time{}, source.info.ModTime()); err != nil {
		return err
	}
	if _, err := writeRecord(file.File, r); err != nil {
		return err
	}
	return file.Replace(string(a.key), getAttributes(link))
}
