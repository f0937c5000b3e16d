package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vulcan-fs/vulcan/client"
)

// copySource is the open source of a copy.
type copySource struct {
	*openedFile
	restriction restriction
	// isDestination is set if the request has one bucket and key on both sides.
	isDestination bool
}

// openCopySource opens the object that an x-amz-copy-source header names.
func (f *fileBackend) openCopySource(
	request context.Context, header string, destination objectAddress, conditions backend.PreConditions,
) (source copySource, err error) {
	name, key, versionID, err := backend.ParseCopySource(header)
	if err != nil {
		return source, err
	}
	var address objectAddress
	address.bucket, address.key, err = f.openKey(request, &name, &key)
	if err := cmp.Or(err, checkVersionID(versionID)); err != nil {
		return source, err
	}
	if source, err = address.openCopySource(destination); err != nil {
		return source, err
	}
	if err = cmp.Or(address.checkNotAlias(destination),
		backend.EvaluateCopySourcePreconditions(source.ETag, source.info.ModTime(), conditions)); err != nil {
		source.Discard()
	} else if !source.isDestination {
		address.bucket.recordRead(address.key, source.info, true)
		file := address.bucket.identifyFile(source.info) // Its move omits no copy.
		f.listedLinks.forgetFile(file)
		f.moveDestinations.forgetFile(file)
	}
	return source, err
}

func (a objectAddress) openCopySource(destination objectAddress) (source copySource, err error) {
	if source.openedFile, err = a.bucket.openObject(a.key); err != nil {
		return source, err
	}
	source.isDestination = a.isEqual(destination)
	if source.restriction, err = readRestriction(source.openedFile); err == nil {
		source.restriction, err = source.restriction.addDirectories(a, destination)
	}
	if err != nil {
		source.Discard()
	}
	return source, err
}

// copyRange shares the blocks of source, unless it must compute a checksum with algorithm.
func copyRange(
	destination *client.File, source copySource, offset, length int64, algorithm types.ChecksumAlgorithm,
) (r record, err error) {
	isWhole := length == source.info.Size()
	if algorithm != "" && (!isWhole || !source.hasChecksum(algorithm)) {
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

func (s copySource) hasChecksum(algorithm types.ChecksumAlgorithm) bool {
	return s.Checksum.Algorithm == algorithm && s.Checksum.Type == types.ChecksumTypeFullObject
}

// replaceHeaders changes only the record, so the file keeps its permissions, attributes and links.
func (s copySource) replaceHeaders(stored headers, algorithm types.ChecksumAlgorithm) (record, error) {
	r := s.record
	if algorithm != "" && !s.hasChecksum(algorithm) {
		var err error
		if r, _, err = copyAndHash(io.Discard, io.NewSectionReader(s, 0, s.info.Size()), algorithm); err != nil {
			return r, err
		}
	}
	r.Headers = stored
	_, err := writeRecord(s.File, r)
	return r, err
}

// copyFile replaces the file at key, unless the user can change its headers in place.
func (b *bucket) copyFile(
	key objectKey, mayReplace bool, source copySource, stored headers, algorithm types.ChecksumAlgorithm,
) (record, fs.FileInfo, error) {
	if source.isDestination && mayReplace {
		if r, err := source.replaceHeaders(stored, algorithm); !errors.Is(err, fs.ErrPermission) {
			return r, source.info, err
		}
	}
	return b.saveObject(key, mayReplace, func(file *client.File) (record, error) {
		return b.fillCopy(file, source, stored, algorithm)
	})
}

// fillCopy gives the new file the bytes and the restriction of source.
func (b *bucket) fillCopy(
	file *client.File, source copySource, stored headers, algorithm types.ChecksumAlgorithm,
) (record, error) {
	if err := b.applyRestriction(file, source.restriction); err != nil {
		return record{}, err
	}
	r, err := copyRange(file, source, 0, source.info.Size(), algorithm)
	r.Headers = stored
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
	destination := objectAddress{b, key}
	source, err := f.openCopySource(request, aws.ToString(input.CopySource), destination, backend.PreConditions{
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
			input.ContentLanguage, input.ContentType, input.Expires, mergeQueryMetadata(request, input.Metadata))
	} else if source.isDestination {
		return output, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	r, info := record{ETag: source.ETag, Headers: stored}, source.info
	switch {
	case !key.isDirectory():
		algorithm := findChecksum(&input, input.ChecksumAlgorithm).Algorithm
		r, info, err = b.copyFile(key, mayReplace, source, stored, algorithm)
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
