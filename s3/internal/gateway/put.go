package gateway

import (
	"cmp"
	"context"
	"io"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vulcan-fs/vulcan/client"
)

// parseWriteConditions reports whether a write may replace an existing object.
func parseWriteConditions(ifMatch, ifNoneMatch *string) (mayReplace bool, err error) {
	if ifMatch != nil {
		return false, describeError(s3err.ErrNotImplemented, "If-Match is not supported on writes.")
	}
	return ifNoneMatch == nil, backend.ValidateObjectPutPreconditionHeaders(nil, ifNoneMatch)
}

// fillFunc writes the contents of a new file, and returns their record.
type fillFunc func(*client.File) (record, error)

// saveObject gives key its new contents only when they are whole, verified and saved (O1).
func (b *bucket) saveObject(key objectKey, mayReplace bool, fill fillFunc) (r record, info fs.FileInfo, err error) {
	file, _, err := b.createTemporary(key)
	if err != nil {
		return r, nil, err
	}
	defer func() {
		if file.Discard(); err != nil {
			b.removeEmptyParents(key)
		}
	}()
	if r, err = fill(file.File); err != nil {
		return r, nil, err
	}
	if info, err = writeRecord(file.File, r); err != nil {
		return r, nil, err
	}
	return r, info, b.publishAt(key, func() error { return file.Publish(string(key), mayReplace) })
}

func (b *bucket) saveDirectoryObject(key objectKey, mayReplace bool, r record) error {
	if !mayReplace {
		return describeError(
			s3err.ErrNotImplemented,
			"If-None-Match is not supported for a key that ends with a slash.",
		)
	}
	return b.putDirectory(key, r)
}

// emptyWriter is the destination for the body of a directory object.
type emptyWriter struct{}

func (emptyWriter) Write([]byte) (int, error) {
	return 0, s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
}

func (f *fileBackend) PutObject(
	request context.Context, input s3response.PutObjectInput,
) (output s3response.PutObjectOutput, err error) {
	defer convertError(&err)
	b, key, err := f.openKey(request, input.Bucket, input.Key)
	mayReplace, conditionErr := parseWriteConditions(input.IfMatch, input.IfNoneMatch)
	if err := cmp.Or(err, conditionErr, checkFormFields(request)); err != nil {
		return output, err
	}
	readBody := func(destination io.Writer) (record, error) {
		body := requestBody{input.Body, input.ContentLength, findChecksum(&input, input.ChecksumAlgorithm)}
		r, err := body.copyTo(destination)
		r.Headers = newHeaders(input.CacheControl, input.ContentDisposition, input.ContentEncoding,
			input.ContentLanguage, input.ContentType, input.Expires, input.Metadata)
		return r, err
	}
	var r record
	if !key.isDirectory() {
		r, _, err = b.saveObject(key, mayReplace, func(file *client.File) (record, error) { return readBody(file) })
	} else if r, err = readBody(emptyWriter{}); err == nil {
		err = b.saveDirectoryObject(key, mayReplace, r)
	}
	if err != nil {
		return output, err
	}
	output.ETag, output.ChecksumType = r.ETag, r.Checksum.Type
	r.Checksum.storeIn(&output)
	return output, nil
}

// openCopySource opens the object that an x-amz-copy-source header names.
func (f *fileBackend) openCopySource(
	request context.Context, header string, conditions backend.PreConditions,
) (*openedFile, error) {
	name, key, versionID, err := backend.ParseCopySource(header)
	if err != nil {
		return nil, err
	}
	source, err := f.openObject(request, &name, &key, versionID)
	if err != nil {
		return nil, err
	}
	if err := backend.EvaluateCopySourcePreconditions(source.ETag, source.info.ModTime(), conditions); err != nil {
		source.Discard()
		return nil, err
	}
	return source, nil
}

// copyRange shares the blocks of source, unless it must compute a checksum with algorithm.
func copyRange(
	destination *client.File, source *openedFile, offset, length int64, algorithm types.ChecksumAlgorithm,
) (r record, err error) {
	isWhole := length == source.info.Size()
	isKnown := isWhole && source.Checksum.Algorithm == algorithm && source.Checksum.Type == types.ChecksumTypeFullObject
	if algorithm != "" && !isKnown {
		r, _, err = copyAndHash(destination, io.NewSectionReader(source, offset, length), algorithm)
		return r, err
	}
	if isWhole {
		r.ETag, r.Checksum = source.ETag, source.Checksum
	}
	if length > 0 {
		_, err = destination.CopyRange(source.File, offset, 0, length)
	}
	return r, err
}

func (f *fileBackend) CopyObject(
	request context.Context, input s3response.CopyObjectInput,
) (output s3response.CopyObjectOutput, err error) {
	defer convertError(&err)
	b, key, err := f.openKey(request, input.Bucket, input.Key)
	mayReplace, conditionErr := parseWriteConditions(input.IfMatch, input.IfNoneMatch)
	if err := cmp.Or(err, conditionErr); err != nil {
		return output, err
	}
	source, err := f.openCopySource(request, aws.ToString(input.CopySource), backend.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return output, err
	}
	defer source.Discard()
	stored := source.Headers
	if input.MetadataDirective == types.MetadataDirectiveReplace {
		stored = newHeaders(input.CacheControl, input.ContentDisposition, input.ContentEncoding,
			input.ContentLanguage, input.ContentType, input.Expires, input.Metadata)
	} else if name, path, _, _ := backend.ParseCopySource(*input.CopySource); name == b.name && path == string(key) {
		return output, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	r, info := record{ETag: source.ETag, Headers: stored}, source.info
	switch {
	case !key.isDirectory():
		r, info, err = b.saveObject(key, mayReplace, func(file *client.File) (record, error) {
			algorithm := findChecksum(&input, input.ChecksumAlgorithm).Algorithm
			r, err := copyRange(file, source, 0, source.info.Size(), algorithm)
			r.Headers = stored
			return r, err
		})
	case info.Size() > 0:
		err = s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	default:
		err = b.saveDirectoryObject(key, mayReplace, r)
	}
	if err != nil {
		return output, err
	}
	output.CopyObjectResult = &s3response.CopyObjectResult{
		ETag: &r.ETag, LastModified: new(info.ModTime()), ChecksumType: r.Checksum.Type,
	}
	r.Checksum.storeIn(output.CopyObjectResult)
	return output, nil
}
