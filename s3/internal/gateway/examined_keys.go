package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"
)

// A move sends no copy if the headers of its destination equal those of its source, as they do for a symbolic link to
// that source. It then deletes the only copy. A file does not know the links to it, so the gateway remembers the keys
// whose headers each user's program has read without a download or a copy. A move has read those of both keys.

const (
	// examinationTimeout is the minimum time for which a key is remembered, unless maxExaminedFileCount ends that.
	examinationTimeout   = time.Minute
	maxExaminedFileCount = 1 << 16
	maxKeysPerFile       = 4
	maxProgramNameBytes  = 32
)

type examinedFile struct {
	accessKey, programName string
	inode                  uint64
	// onlyKey is set for a second entry with just that key, which the file's other keys cannot evict.
	onlyKey objectKey
}

// getProgramName returns the start of the request's User-Agent, such as "rclone". The rest can vary between requests.
func getProgramName(request context.Context) string {
	name, _, _ := bytes.Cut(request.(*fasthttp.RequestCtx).UserAgent(), []byte("/"))
	return string(name[:min(len(name), maxProgramNameBytes)])
}

type examinedKey struct {
	bucketName string
	key        objectKey
	time       time.Time
}

// examinedKeys has the latest keys of each file, oldest first. Its zero value is empty.
type examinedKeys struct {
	mu sync.Mutex
	// current replaces previous once it is full, or older than examinationTimeout. No slice is ever modified.
	current, previous map[examinedFile][]examinedKey
	startTime         time.Time
}

func (e *examinedKeys) listKeysLocked(file examinedFile) []examinedKey {
	keys, isCurrent := e.current[file]
	if !isCurrent {
		keys = e.previous[file]
	}
	return slices.DeleteFunc(slices.Clone(keys), func(k examinedKey) bool {
		return time.Since(k.time) >= examinationTimeout
	})
}

func (e *examinedKeys) listKeys(file examinedFile) []examinedKey {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.listKeysLocked(file)
}

// recordRead adds the key of a HEAD of file, and removes that of a download.
func (e *examinedKeys) recordRead(file examinedFile, bucketName string, key objectKey, isDownload bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	keys := e.listKeysLocked(file)
	if isDownload && len(keys) == 0 {
		return
	}
	keys = slices.DeleteFunc(keys, func(k examinedKey) bool { return k.bucketName == bucketName && k.key == key })
	if !isDownload {
		keys = append(keys, examinedKey{strings.Clone(bucketName), key, time.Now()})
	}
	if e.current == nil || len(e.current) >= maxExaminedFileCount || time.Since(e.startTime) > examinationTimeout {
		e.previous, e.current, e.startTime = e.current, make(map[examinedFile][]examinedKey), time.Now()
	}
	e.current[file] = keys[max(len(keys)-maxKeysPerFile, 0):]
}

func (b *bucket) identifyFile(info fs.FileInfo) examinedFile {
	return examinedFile{accessKey: b.user.AccessKey, programName: b.programName, inode: getAttributes(info).Inode}
}

func (f examinedFile) selectKey(key objectKey) examinedFile {
	f.onlyKey = key
	return f
}

// recordRead remembers key, which reaches the file that info describes, or forgets it if isDownload is set.
func (b *bucket) recordRead(key objectKey, info fs.FileInfo, isDownload bool) {
	file := b.identifyFile(info)
	b.backend.examined.recordRead(file, b.name, key, isDownload)
	b.backend.examined.recordRead(file.selectKey(key), b.name, key, isDownload)
}

// checkNotLinkTarget refuses the delete of a file's only name, key, if the program has just examined both key and
// another key that still reaches that file. info describes the file.
func (b *bucket) checkNotLinkTarget(key objectKey, info fs.FileInfo) error {
	file := b.identifyFile(info)
	if len(b.backend.examined.listKeys(file.selectKey(key))) == 0 {
		return nil
	}
	for _, other := range b.backend.examined.listKeys(file) {
		if other.bucketName == b.name && other.key == key {
			continue
		}
		entry, err := b.files.Lstat(b.ctx, string(key))
		if err != nil || !entry.Mode().IsRegular() || getAttributes(entry).LinkCount > 1 {
			return err
		}
		otherBucket, err := b.backend.openBucketAs(b.user, other.bucketName)
		if _, isAbsent := errors.AsType[s3err.S3Error](err); isAbsent {
			continue
		}
		var target fs.FileInfo
		if err == nil {
			target, err = otherBucket.files.Stat(b.ctx, string(other.key))
		}
		if err := ignoreAbsence(err); err != nil {
			return err
		}
		if err == nil && b.identifyFile(target) == file {
			return describeError(s3err.ErrAccessDenied, fmt.Sprintf("%q in the bucket %q reaches this file through a "+
				"symbolic link, and is no copy of it. Delete that link first, or repeat the delete %v after "+
				"the last HEAD of either key.", other.key, other.bucketName, examinationTimeout))
		}
	}
	return nil
}
