package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/vulcan-fs/vulcan/client"
)

const recordXattr = "user.s3"

// record is what S3 stores beside the bytes. It is valid only for the bytes that it names (O1), because a write
// through a mount keeps the extended attribute.
type record struct {
	Inode   uint64 `json:"inode"`
	Version uint64 `json:"version"`
	// BlockListHash identifies the bytes after a restore or a clone, which have another inode or version.
	// Directories and the records of release 0.6.0 have none.
	BlockListHash []byte `json:"block_list_hash,omitempty"`
	// ETag is quoted. It is empty for a directory that is not an object.
	ETag     string   `json:"etag,omitempty"`
	Checksum checksum `json:"checksum,omitzero"`
	Headers  headers  `json:"headers,omitzero"`
	// Key is set for an upload. KeyHash replaces it once that has ended, so that an erasure leaves no name.
	Key     objectKey `json:"key,omitempty"`
	KeyHash string    `json:"key_hash,omitempty"`
	// ObjectName is set for the claim of a completion.
	ObjectName string `json:"object_name,omitempty"`
	// Restriction is set for a part that was copied.
	Restriction restriction `json:"restriction,omitzero"`
	// SelfCopy is set for a part that was copied from its upload's key, and for a claim if all parts were, in order.
	SelfCopy versionRange `json:"self_copy,omitzero"`
}

// versionRange starts at Offset of a version with Size bytes.
type versionRange struct {
	Inode   uint64 `json:"inode"`
	Version uint64 `json:"version"`
	Size    int64  `json:"size"`
	Offset  int64  `json:"offset"`
}

func newVersionRange(info fs.FileInfo, offset int64) versionRange {
	return versionRange{getAttributes(info).Inode, getAttributes(info).Version, info.Size(), offset}
}

// headers are returned as they were sent.
type headers struct {
	CacheControl       *string           `json:"cache_control,omitempty"`
	ContentDisposition *string           `json:"content_disposition,omitempty"`
	ContentEncoding    *string           `json:"content_encoding,omitempty"`
	ContentLanguage    *string           `json:"content_language,omitempty"`
	ContentType        *string           `json:"content_type,omitempty"`
	Expires            *string           `json:"expires,omitempty"`
	Metadata           map[string]string `json:"metadata,omitempty"`
}

func newHeaders(
	cacheControl, disposition, encoding, language, contentType, expires *string, metadata map[string]string,
) headers {
	return headers{
		omitEmpty(cacheControl), omitEmpty(disposition), omitEmpty(encoding), omitEmpty(language),
		omitEmpty(contentType), omitEmpty(expires), metadata,
	}
}

func omitEmpty(text *string) *string {
	if text == nil || *text == "" {
		return nil
	}
	return text
}

func getAttributes(info fs.FileInfo) *client.Attributes { return info.Sys().(*client.Attributes) }

// writeRecord saves file, and stores r for the resulting version.
func writeRecord(file *client.File, r record) (fs.FileInfo, error) {
	if err := file.Sync(); err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	r.Inode, r.Version = getAttributes(info).Inode, getAttributes(info).Version
	if !info.IsDir() {
		if r.BlockListHash, err = file.HashBlockList(); err != nil {
			return nil, err
		}
	}
	encoded, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	return info, file.SetXattr(recordXattr, encoded)
}

// readRecord describes the version that file has open. A regular file always gets an ETag.
func readRecord(file *client.File) (r record, info fs.FileInfo, err error) {
	if info, err = file.Stat(); err != nil {
		return r, nil, err
	}
	encoded, err := file.GetXattr(recordXattr)
	if err != nil && !errors.Is(err, syscall.ENODATA) {
		return r, nil, err
	}
	if json.Unmarshal(encoded, &r) != nil {
		r = record{}
	} else if r, err = r.selectValidFields(file, info); err != nil {
		return r, nil, err
	}
	if r.ETag == "" && !info.IsDir() {
		r.ETag = deriveETag(info)
	}
	return r, info, nil
}

// selectValidFields returns the part of r that describes the version that file has open.
func (r record) selectValidFields(file *client.File, info fs.FileInfo) (record, error) {
	attributes := getAttributes(info)
	switch {
	case info.IsDir(), r.Inode == attributes.Inode && r.Version == attributes.Version:
		return r, nil
	case r.BlockListHash == nil && r.Inode != attributes.Inode && attributes.Version == 1:
		return record{Headers: r.Headers}, nil // A copy that nobody has changed, but nothing proves its ETag.
	case r.BlockListHash == nil:
		return record{}, nil
	}
	hash, err := file.HashBlockList()
	if err != nil || !bytes.Equal(hash, r.BlockListHash) {
		return record{}, err
	}
	return r, nil
}

// deriveETag has the suffix of a multipart ETag, so that clients do not compare it with an MD5.
func deriveETag(info fs.FileInfo) string {
	return fmt.Sprintf(`"%x-1"`, hashRange(info, 0, info.Size()))
}

// hashRange identifies a range of one version without reading it. It includes the mtime because the restore of
// a backup reuses inode and version numbers.
func hashRange(info fs.FileInfo, offset, length int64) []byte {
	attributes := getAttributes(info)
	digest := sha256.Sum256(
		fmt.Appendln(nil, attributes.Inode, attributes.Version, info.ModTime().UnixNano(), offset, length))
	return digest[:16]
}

// openedFile is one version of a file, or a directory, with its record.
type openedFile struct {
	*client.File
	record
	info fs.FileInfo
}

func (b *bucket) openFile(path string) (*openedFile, error) {
	file, err := b.files.Open(b.ctx, path)
	if errors.Is(err, syscall.EINVAL) {
		err = syscall.EACCES // A special file is listed like an unreadable one, so that its download fails.
	}
	if err != nil {
		return nil, err
	}
	opened := &openedFile{File: file}
	if opened.record, opened.info, err = readRecord(file); err != nil {
		file.Discard()
		return nil, err
	}
	return opened, nil
}

// describeFile is openFile with the file closed.
func (b *bucket) describeFile(path string) (*openedFile, error) {
	opened, err := b.openFile(path)
	if err == nil {
		opened.Discard()
	}
	return opened, err
}
