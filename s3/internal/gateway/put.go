package gateway

import (
	"cmp"
	"context"
	"io"
	"io/fs"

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
	applyQueryChecksum(request, &input)
	readBody := func(destination io.Writer) (record, error) {
		body := requestBody{input.Body, input.ContentLength, findChecksum(&input, input.ChecksumAlgorithm)}
		r, err := body.copyTo(destination)
		r.Headers = newHeaders(input.CacheControl, input.ContentDisposition, input.ContentEncoding,
			input.ContentLanguage, input.ContentType, input.Expires, mergeQueryMetadata(request, input.Metadata))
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
