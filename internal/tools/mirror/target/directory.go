package target

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
)

// directory is a backend whose objects are files.
type directory struct{ root string }

// directoryFaults has a short retryTimeout, because the client of a network file system has already waited,
// and because a bad sector also gives EIO.
var directoryFaults = faultModel{retryTimeout: time.Minute, isTransient: func(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{
		syscall.EIO, syscall.ESTALE, syscall.ETIMEDOUT, syscall.EAGAIN, syscall.ENOTCONN, syscall.ECONNRESET,
		syscall.EHOSTDOWN, syscall.EHOSTUNREACH,
	}, errno)
}, isObjectFault: func(err error) bool {
	// ext4 and XFS give EBADMSG and EUCLEAN for a corrupt inode.
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}}

// remoteLocationPattern matches the locations of scp and rclone, and UNC paths.
var remoteLocationPattern = regexp.MustCompile(`^[^/]*:|^\\\\`)

func openDirectory(options Options) (_ *retryingBackend, location string, err error) {
	if options.Location == "" {
		return nil, "", errors.New("the path is empty")
	}
	if remoteLocationPattern.MatchString(options.Location) {
		return nil, "", errors.New("it names another machine, expected a directory or s3://BUCKET/PREFIX; " +
			"start a local path with / or ./")
	}
	path, err := filepath.Abs(options.Location)
	if err != nil {
		return nil, "", err
	}
	root, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && options.CanInitialize {
		// A missing parent is probably a disk that is not mounted.
		root, err = filepath.EvalSymlinks(filepath.Dir(path))
		if root = filepath.Join(root, filepath.Base(path)); err == nil {
			err = options.checkNewLocation(root)
		}
		if err == nil {
			err = os.Mkdir(root, 0o700)
		}
		if errors.Is(err, fs.ErrExist) {
			root, err = filepath.EvalSymlinks(path)
		}
	}
	if err == nil && options.CanInitialize {
		err = durablefile.SyncName(root)
	}
	return newRetryingBackend(directory{root}, directoryFaults), root, err
}

func createDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return durablefile.SyncName(path)
}

// createFile is like durablefile.Write, but returns fs.ErrExist instead of replacing a file.
func createFile(path string, data []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err != nil {
		return err
	}
	return durablefile.SyncName(path)
}

func (d directory) putObject(_ context.Context, key string, data []byte, isExclusive bool) error {
	writeFile := func() error {
		if isExclusive {
			return createFile(filepath.Join(d.root, key), data)
		}
		return durablefile.Write(filepath.Join(d.root, key), data, 0o600)
	}
	if err := writeFile(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := d.root
	for name := range strings.SplitSeq(filepath.Dir(key), "/") {
		parent = filepath.Join(parent, name)
		if err := createDirectory(parent); err != nil {
			return err
		}
	}
	return writeFile()
}

func (d directory) getObject(_ context.Context, key string) ([]byte, error) {
	file, err := os.Open(filepath.Join(d.root, key))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readObject(key, file, info.Size())
}

// evictObject ignores errors, which the next getObject reports.
func (d directory) evictObject(key string) {
	if file, err := os.Open(filepath.Join(d.root, key)); err == nil {
		defer file.Close()
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}

// statObject syncs the name, because the process that put the object may have been killed before it did.
func (d directory) statObject(_ context.Context, key string) error {
	path := filepath.Join(d.root, key)
	if _, err := os.Stat(path); err != nil {
		return err
	}
	return durablefile.SyncName(path)
}

func (d directory) deleteObject(_ context.Context, key string) error {
	path := filepath.Join(d.root, key)
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durablefile.SyncName(path)
}

func (d directory) listKeys(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		top := strings.TrimSuffix(prefix, "/")
		err := fs.WalkDir(os.DirFS(d.root), top, func(key string, entry fs.DirEntry, err error) error {
			isListed := err == nil && !entry.IsDir() && key > afterKey
			if key == top && errors.Is(err, fs.ErrNotExist) || isListed && !yield(key, nil) {
				return fs.SkipAll
			}
			return cmp.Or(err, context.Cause(ctx))
		})
		if err != nil {
			yield("", err)
		}
	}
}
