package gateway

import (
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/versity/versitygw/s3err"
)

// A symbolic link to a directory gives each file below it a second key. Clients take two keys for two objects, and
// delete one as a duplicate of the other. So no listing has such a key, no delete accepts one, and no copy has two
// keys of one entry as its source and destination.

// findLinkedDirectory returns the first symbolic link in the path of directory, or "" if there is none.
func (b *bucket) findLinkedDirectory(directory string) (string, error) {
	current := "."
	for name := range strings.SplitSeq(directory, "/") {
		if current = path.Join(current, name); current == "." {
			continue
		}
		info, err := b.files.Lstat(b.ctx, current)
		if err != nil {
			return "", err
		}
		if info.Mode().Type() == fs.ModeSymlink {
			return current, nil
		}
	}
	return "", nil
}

// checkNotLinked refuses the delete of an existing key whose directory is reached through a symbolic link.
func (b *bucket) checkNotLinked(key objectKey) error {
	link, err := b.findLinkedDirectory(key.getParent())
	if link == "" {
		return err
	}
	if _, err := b.files.Lstat(b.ctx, key.getPath()); err != nil {
		return err
	}
	return describeError(s3err.ErrAccessDenied,
		fmt.Sprintf("%q is a symbolic link. Delete the object by the key of its own directory.", link))
}

// objectAddress is a key in a bucket.
type objectAddress struct {
	bucket *bucket
	key    objectKey
}

func (a objectAddress) isEqual(other objectAddress) bool {
	return a.bucket.name == other.bucket.name && a.key == other.key
}

// checkNotAlias refuses a copy between two different keys of one entry. A move would delete the object next.
func (a objectAddress) checkNotAlias(other objectAddress) error {
	if a.isEqual(other) || path.Base(a.key.getPath()) != path.Base(other.key.getPath()) {
		return nil
	}
	var inodes [2]uint64
	for index, address := range []objectAddress{a, other} {
		info, err := address.bucket.files.Stat(address.bucket.ctx, address.key.getParent())
		if err != nil {
			return ignoreAbsence(err)
		}
		inodes[index] = getAttributes(info).Inode
	}
	if inodes[0] == inodes[1] {
		return describeError(s3err.ErrInvalidRequest, "The source and the destination are two keys of one file.")
	}
	return nil
}
