package gateway

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/errgroup"
)

// requestParallelism bounds the concurrent calls of one request.
const requestParallelism = 32

// deleteObject succeeds if the object does not exist.
func (b *bucket) deleteObject(object types.ObjectIdentifier) (err error) {
	defer convertError(&err)
	key, err := parseKey(aws.ToString(object.Key))
	if err := cmp.Or(err, checkVersionID(aws.ToString(object.VersionId))); err != nil {
		return err
	}
	if object.ETag != nil || object.LastModifiedTime != nil || object.Size != nil {
		return describeError(s3err.ErrNotImplemented, "Conditions are not supported on deletes.")
	}
	switch err = b.checkNotLinked(key); {
	case err != nil:
	case key.isDirectory():
		err = b.deleteDirectoryObject(key)
	default:
		err = b.deleteFile(key)
	}
	if err != nil && !isAbsent(err) && !errors.Is(err, syscall.EISDIR) {
		return err
	}
	b.removeEmptyParents(key) // This also completes an interrupted delete.
	return nil
}

// deleteFile leaves an entry that is not an object, such as a symbolic link to a directory.
func (b *bucket) deleteFile(key objectKey) error {
	info, err := b.files.Stat(b.ctx, string(key))
	if err == nil && info.IsDir() || err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if err == nil && !info.Mode().IsRegular() { // A sync cannot upload one, so it would delete every special file.
		return describeError(s3err.ErrAccessDenied, "The key names a special file. Delete it on a mount.")
	}
	if err == nil {
		if err := b.preserveLinks(key, info); err != nil {
			return err
		}
	}
	return b.files.Unlink(b.ctx, string(key))
}

// deleteDirectoryObject leaves a directory that has entries, until the last of them is deleted.
func (b *bucket) deleteDirectoryObject(key objectKey) error {
	if err := b.files.Rmdir(b.ctx, key.getPath()); !errors.Is(err, syscall.ENOTEMPTY) {
		return err
	}
	directory, err := b.describeFile(string(key))
	if err != nil || directory.ETag == "" {
		return err
	}
	if err := cmp.Or(b.markImplicit(key.getPath()), b.writeDirectoryRecord(key.getPath(), record{})); err != nil {
		return err
	}
	b.removeImplicitDirectory(key.getPath()) // Its last entry may have been deleted meanwhile.
	return nil
}

func (f *fileBackend) DeleteObject(
	request context.Context, input *s3.DeleteObjectInput,
) (_ *s3.DeleteObjectOutput, err error) {
	defer convertError(&err)
	b, err := f.openBucket(request, *input.Bucket)
	if err != nil {
		return nil, err
	}
	return &s3.DeleteObjectOutput{}, b.deleteObject(types.ObjectIdentifier{
		Key: input.Key, VersionId: input.VersionId,
		ETag: input.IfMatch, LastModifiedTime: input.IfMatchLastModifiedTime, Size: input.IfMatchSize,
	})
}

func (f *fileBackend) DeleteObjects(
	request context.Context, input *s3.DeleteObjectsInput,
) (result s3response.DeleteResult, err error) {
	defer convertError(&err)
	b, err := f.openBucket(request, *input.Bucket)
	if err != nil {
		return result, err
	}
	objects := input.Delete.Objects
	failures := make([]error, len(objects))
	_ = runInParallel(len(objects), func(index int) error {
		failures[index] = b.deleteObject(objects[index])
		return nil
	})
	for index, object := range objects {
		if failures[index] != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(object.Key, object.VersionId, failures[index]))
		} else {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: object.Key, VersionId: object.VersionId})
		}
	}
	return result, nil
}

// runInParallel calls run with each index below count, and returns the first error.
func runInParallel(count int, run func(index int) error) error {
	var calls errgroup.Group
	calls.SetLimit(requestParallelism)
	for index := range count {
		calls.Go(func() error { return run(index) })
	}
	return calls.Wait()
}
