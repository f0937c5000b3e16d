package gateway

import (
	"cmp"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"
)

// A file does not know the links to it, so the gateway remembers the keys that each user has examined without a
// download or a copy. The move of a file has read the headers of both keys, and that of a directory has listed them.

const (
	// examinationTimeout is the minimum time for which a key is remembered, unless maxExaminedFileCount ends that.
	examinationTimeout = time.Minute
	// moveTimeout replaces it for a move's destinations, whose listings can precede the last delete by hours.
	moveTimeout          = 24 * time.Hour
	maxExaminedFileCount = 1 << 16
	maxKeysPerFile       = 4
)

type examinedFile struct {
	accessKey string
	inode     uint64
	// onlyKey is set for a second entry with just that key, which the file's other keys cannot evict.
	onlyKey objectKey
}

type examinedKey struct {
	bucketName string
	key        objectKey
	time       time.Time
}

// examinedKeys has the latest keys of each file, oldest first. Its zero value is empty.
type examinedKeys struct {
	// timeout is examinationTimeout if it is 0.
	timeout time.Duration

	mu sync.Mutex
	// current replaces previous once it is full, or older than timeout. No slice is ever modified.
	current, previous map[examinedFile][]examinedKey
	startTime         time.Time
}

func (e *examinedKeys) getTimeout() time.Duration { return cmp.Or(e.timeout, examinationTimeout) }

func (e *examinedKeys) listKeysLocked(file examinedFile) []examinedKey {
	keys, isCurrent := e.current[file]
	if !isCurrent {
		keys = e.previous[file]
	}
	return slices.DeleteFunc(slices.Clone(keys), func(k examinedKey) bool {
		return time.Since(k.time) >= e.getTimeout()
	})
}

func (e *examinedKeys) listKeys(file examinedFile) []examinedKey {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.listKeysLocked(file)
}

// hasRecentKeys returns false only if listKeys returns nothing for every file.
func (e *examinedKeys) hasRecentKeys() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.current != nil && time.Since(e.startTime) <= 2*e.getTimeout()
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
	if e.current == nil || len(e.current) >= maxExaminedFileCount || time.Since(e.startTime) > e.getTimeout() {
		e.previous, e.current, e.startTime = e.current, make(map[examinedFile][]examinedKey), time.Now()
	}
	e.current[file] = keys[max(len(keys)-maxKeysPerFile, 0):]
}

func (e *examinedKeys) forgetFile(file examinedFile) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.current, file)
	delete(e.previous, file)
}

func (b *bucket) identifyFile(info fs.FileInfo) examinedFile {
	return examinedFile{accessKey: b.user.AccessKey, inode: getAttributes(info).Inode}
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
	if isDownload {
		b.backend.listedLinks.recordRead(file, b.name, key, true)
		b.backend.moveDestinations.recordRead(file, b.name, key, true)
	}
}
