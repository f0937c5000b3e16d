package gateway

import (
	"crypto/sha256"
	"fmt"
	"path"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	maxKeyBytes       = 1024
	maxComponentBytes = 255
)

// objectKey is a valid key, which is also its path in the bucket. A trailing slash means a directory.
type objectKey string

func parseKey(key string) (objectKey, error) {
	if len(key) > maxKeyBytes {
		return "", s3err.GetKeyTooLongErr(int64(len(key)), maxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return "", describeError(s3err.ErrInvalidRequest, fmt.Sprintf("The key %q is not UTF-8.", key))
	}
	if err := checkComponents(key); err != nil {
		return "", err
	}
	return objectKey(strings.Clone(key)), nil
}

// checkComponents refuses a key that cannot be the path of a listed entry.
func checkComponents(key string) error {
	for name := range strings.SplitSeq(strings.TrimSuffix(key, "/"), "/") {
		switch {
		case len(name) > maxComponentBytes:
			return describeError(s3err.ErrKeyTooLong,
				fmt.Sprintf("A component of the key has %d bytes, expected at most %d.", len(name), maxComponentBytes))
		case name == "", name == ".", name == "..", strings.ContainsRune(name, 0), isHiddenName(name):
			return describeError(s3err.ErrInvalidRequest,
				fmt.Sprintf("The key has the component %q, which is reserved or is not a valid file name.", name))
		}
	}
	return nil
}

// isHiddenName reports whether a directory entry is absent from the bucket.
func isHiddenName(name string) bool {
	return name == stagingName || namespacepb.IsTemporaryName([]byte(name))
}

func (k objectKey) isDirectory() bool { return strings.HasSuffix(string(k), "/") }

func (k objectKey) getHash() string {
	digest := sha256.Sum256([]byte(k))
	return fmt.Sprintf("%x", digest[:16])
}

func (k objectKey) getPath() string { return strings.TrimSuffix(string(k), "/") }

// getParent returns the path of the key's directory, or "." for the bucket.
func (k objectKey) getParent() string { return path.Dir(k.getPath()) }

// checkVersionID accepts only the version of an object in a bucket without versioning.
func checkVersionID(versionID string) error {
	if versionID != "" && versionID != "null" {
		return s3err.GetAPIError(s3err.ErrNoSuchVersion)
	}
	return nil
}
