package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"path"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vulcan-fs/vulcan/client"
)

// openObject returns the headers and bytes of one version (F1).
func (f *fileBackend) openObject(
	request context.Context, name, key *string, versionID string, isDownload bool,
) (*openedFile, error) {
	b, parsed, err := f.openKey(request, name, key)
	if err := cmp.Or(err, checkVersionID(versionID)); err != nil {
		return nil, err
	}
	object, err := b.openObject(parsed)
	if err == nil {
		b.recordRead(parsed, object.info, isDownload)
	}
	return object, err
}

func (b *bucket) openObject(key objectKey) (*openedFile, error) {
	object, err := b.openFile(string(key))
	if err == nil && (object.info.IsDir() != key.isDirectory() || object.ETag == "") {
		object.Discard()
	} else if !isAbsent(err) {
		return object, err
	}
	return nil, s3err.GetAPIError(s3err.ErrNoSuchKey)
}

func (f *fileBackend) GetObject(request context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	if !f.downloadPermits.TryAcquire(1) {
		return nil, s3err.GetAPIError(s3err.ErrSlowDown)
	}
	releasePermit := sync.OnceFunc(func() { f.downloadPermits.Release(1) })
	output, err := f.openResponse(request, input, true)
	if err != nil {
		releasePermit()
	} else {
		output.Body.(*responseBody).releasePermit = releasePermit
	}
	return output, err
}

func (f *fileBackend) openResponse(
	request context.Context, input *s3.GetObjectInput, isDownload bool,
) (_ *s3.GetObjectOutput, err error) {
	defer convertError(&err)
	object, err := f.openObject(request, input.Bucket, input.Key, aws.ToString(input.VersionId), isDownload)
	if err != nil {
		return nil, err
	}
	output, err := describeResponse(object, input)
	if err != nil {
		object.Discard()
	}
	return output, err
}

// describeResponse returns the headers also with the error NotModified.
func describeResponse(object *openedFile, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	stored, size := object.Headers, object.info.Size()
	contentType := cmp.Or(aws.ToString(stored.ContentType), mime.TypeByExtension(path.Ext(*input.Key)),
		"application/octet-stream")
	output := &s3.GetObjectOutput{
		ETag: &object.ETag, LastModified: new(object.info.ModTime()), AcceptRanges: new("bytes"),
		CacheControl: stored.CacheControl, ContentDisposition: stored.ContentDisposition, ContentType: &contentType,
		ContentEncoding: stored.ContentEncoding, ContentLanguage: stored.ContentLanguage,
		ExpiresString: stored.Expires, Metadata: stored.Metadata,
	}
	if err := backend.EvaluatePreconditions(object.ETag, object.info.ModTime(), backend.PreConditions{
		IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch,
		IfModSince: input.IfModifiedSince, IfUnmodeSince: input.IfUnmodifiedSince,
	}); err != nil {
		return output, err
	}
	if number := aws.ToInt32(input.PartNumber); number > 1 { // A stored object is one part.
		return nil, s3err.GetInvalidPartNumberRangeErr(1, number)
	}
	offset, length, isRange, err := backend.ParseObjectRange(size, aws.ToString(input.Range))
	if err != nil {
		return nil, err
	}
	if input.PartNumber != nil && size > 0 {
		isRange, output.PartsCount = true, new(int32(1))
	}
	if isRange {
		output.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, size))
	} else if input.ChecksumMode == types.ChecksumModeEnabled {
		output.ChecksumType = object.Checksum.Type
		object.Checksum.storeIn(output)
	}
	output.ContentLength = &length
	output.Body = &responseBody{file: object.File, offset: offset, end: offset + length}
	return output, nil
}

// responseBody is a range of an open file, which it closes.
type responseBody struct {
	file        *client.File
	offset, end int64
	// releasePermit is nil if the body is not sent.
	releasePermit func()
}

// Read logs a failure, because the client sees only a connection that ends early.
func (r *responseBody) Read(buffer []byte) (int, error) {
	if r.offset == r.end {
		return 0, io.EOF
	}
	count, err := r.file.ReadAt(buffer[:min(int64(len(buffer)), r.end-r.offset)], r.offset)
	if r.offset += int64(count); err != nil {
		slog.Error("a response has failed", "error", err)
	}
	return count, err
}

// WriteTo replaces the HTTP server's buffer of 4 KiB.
func (r *responseBody) WriteTo(destination io.Writer) (int64, error) {
	return copyPipelined(r, destination)
}

func (r *responseBody) Close() error {
	if r.releasePermit != nil {
		r.releasePermit()
	}
	return r.file.Close()
}

func (f *fileBackend) HeadObject(request context.Context, input *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	object, err := f.openResponse(request, &s3.GetObjectInput{
		Bucket: input.Bucket, Key: input.Key, VersionId: input.VersionId, PartNumber: input.PartNumber,
		Range: input.Range, ChecksumMode: input.ChecksumMode, IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch,
		IfModifiedSince: input.IfModifiedSince, IfUnmodifiedSince: input.IfUnmodifiedSince,
	}, false)
	if object == nil {
		return nil, err
	}
	if err == nil {
		object.Body.Close()
	}
	output := &s3.HeadObjectOutput{
		ETag: object.ETag, LastModified: object.LastModified, AcceptRanges: object.AcceptRanges,
		CacheControl: object.CacheControl, ContentDisposition: object.ContentDisposition,
		ContentType: object.ContentType, ContentEncoding: object.ContentEncoding,
		ContentLanguage: object.ContentLanguage, ExpiresString: object.ExpiresString, Metadata: object.Metadata,
		ContentLength: object.ContentLength, ContentRange: object.ContentRange, ChecksumType: object.ChecksumType,
		PartsCount: object.PartsCount,
	}
	findChecksum(object, "").storeIn(output)
	return output, err
}

func (f *fileBackend) GetObjectAttributes(
	request context.Context, input *s3.GetObjectAttributesInput,
) (result s3response.GetObjectAttributesResponse, err error) {
	defer convertError(&err)
	object, err := f.openObject(request, input.Bucket, input.Key, aws.ToString(input.VersionId), false)
	if err != nil {
		return result, err
	}
	defer object.Discard()
	result.ETag, result.StorageClass = backend.TrimEtag(&object.ETag), types.StorageClassStandard
	result.ObjectSize, result.LastModified = new(object.info.Size()), new(object.info.ModTime())
	if object.Checksum.Value != "" {
		result.Checksum = &types.Checksum{ChecksumType: object.Checksum.Type}
		object.Checksum.storeIn(result.Checksum)
	}
	return result, nil
}

// GetObjectTagging reports no tags. awscli calls it before a multipart copy.
func (f *fileBackend) GetObjectTagging(
	request context.Context, name, key, versionID string,
) (_ map[string]string, err error) {
	defer convertError(&err)
	object, err := f.openObject(request, &name, &key, versionID, false)
	if err != nil {
		return nil, err
	}
	return nil, object.Close()
}
