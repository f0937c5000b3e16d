package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vulcan-fs/vulcan/client"
)

func (f *fileBackend) openUpload(request context.Context, name, key *string, id string) (*upload, error) {
	b, parsed, err := f.openKey(request, name, key)
	if err != nil {
		return nil, err
	}
	u, err := b.openUpload(id)
	if err != nil {
		return nil, err
	}
	if u.description.Key != parsed && u.description.KeyHash != parsed.getHash() {
		return nil, s3err.GetNoSuchUploadErr(id)
	}
	u.description.Key = parsed
	return u, nil
}

func (f *fileBackend) CreateMultipartUpload(
	request context.Context, input s3response.CreateMultipartUploadInput,
) (result s3response.InitiateMultipartUploadResult, err error) {
	defer convertError(&err)
	b, key, err := f.openKey(request, input.Bucket, input.Key)
	if err != nil {
		return result, err
	}
	if key.isDirectory() {
		return result, s3err.GetAPIError(s3err.ErrDirectoryObjectContainsData)
	}
	u, err := b.createUpload(record{
		Key: key, Checksum: checksum{Algorithm: input.ChecksumAlgorithm, Type: input.ChecksumType},
		Headers: newHeaders(input.CacheControl, input.ContentDisposition, input.ContentEncoding,
			input.ContentLanguage, input.ContentType, input.Expires, mergeQueryMetadata(request, input.Metadata)),
	})
	if err != nil {
		return result, err
	}
	return s3response.InitiateMultipartUploadResult{Bucket: b.name, Key: string(key), UploadId: u.id}, nil
}

func (f *fileBackend) UploadPart(
	request context.Context,
	input *s3.UploadPartInput,
) (_ *s3.UploadPartOutput, err error) {
	defer convertError(&err)
	u, err := f.openUpload(request, input.Bucket, input.Key, aws.ToString(input.UploadId))
	if err != nil {
		return nil, err
	}
	applyQueryChecksum(request, input)
	declared := u.description.Checksum.Algorithm
	body := requestBody{input.Body, input.ContentLength, findChecksum(input, cmp.Or(input.ChecksumAlgorithm, declared))}
	if declared != "" && body.expected.Algorithm != declared {
		return nil, s3err.GetChecksumTypeMismatchErr(declared, body.expected.Algorithm)
	}
	r, _, err := u.saveFile(u.getPartPath(int(*input.PartNumber)), true,
		func(file *client.File) (record, error) { return body.copyTo(file) })
	output := &s3.UploadPartOutput{ETag: &r.ETag}
	r.Checksum.storeIn(output)
	return output, err
}

func (f *fileBackend) UploadPartCopy(
	request context.Context, input *s3.UploadPartCopyInput,
) (result s3response.CopyPartResult, err error) {
	defer convertError(&err)
	u, err := f.openUpload(request, input.Bucket, input.Key, aws.ToString(input.UploadId))
	if err != nil {
		return result, err
	}
	destination := objectAddress{u.bucket, u.description.Key}
	source, err := f.openCopySource(request, aws.ToString(input.CopySource), destination, backend.PreConditions{
		IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch,
		IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
	})
	if err != nil {
		return result, err
	}
	defer source.Discard()
	offset, length, err := backend.ParseCopySourceRange(source.info.Size(), aws.ToString(input.CopySourceRange))
	if err != nil {
		return result, err
	}
	length = min(length, source.info.Size()-offset) // The library returns one byte too many for an open range.
	r, info, err := u.saveFile(u.getPartPath(int(*input.PartNumber)), true, func(file *client.File) (record, error) {
		r, err := copyRange(file, source, offset, length, u.description.Checksum.Algorithm)
		if r.ETag == "" || strings.Contains(r.ETag, "-") { // The ETag of a part is hexadecimal.
			r.ETag = fmt.Sprintf(`"%x"`, hashRange(source.info, offset, length))
		}
		if r.Checksum.Type != types.ChecksumTypeFullObject {
			r.Checksum = checksum{}
		}
		if r.Restriction = source.restriction; source.isDestination {
			r.SelfCopy = newVersionRange(source.info, offset)
		}
		return r, err
	})
	if err != nil {
		return result, err
	}
	result.ETag, result.LastModified = &r.ETag, info.ModTime()
	r.Checksum.storeIn(&result)
	return result, nil
}

func (f *fileBackend) AbortMultipartUpload(request context.Context, input *s3.AbortMultipartUploadInput) (err error) {
	defer convertError(&err)
	u, err := f.openUpload(request, input.Bucket, input.Key, aws.ToString(input.UploadId))
	if err != nil {
		return err
	}
	if created, _ := parseUploadID(u.id); input.IfMatchInitiatedTime != nil &&
		input.IfMatchInitiatedTime.Unix() != created.Unix() {
		return s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	return u.abort()
}

func (f *fileBackend) ListParts(
	request context.Context, input *s3.ListPartsInput,
) (result s3response.ListPartsResult, err error) {
	defer convertError(&err)
	u, err := f.openUpload(request, input.Bucket, input.Key, aws.ToString(input.UploadId))
	if err != nil {
		return result, err
	}
	entries, err := u.files.ReadDir(u.ctx, u.getPath(partsName))
	if err != nil {
		return result, u.convertAbsence(err)
	}
	result = s3response.ListPartsResult{
		Bucket: u.name, Key: *input.Key, UploadID: u.id, MaxParts: int(aws.ToInt32(input.MaxParts)),
		ChecksumAlgorithm: u.description.Checksum.Algorithm, ChecksumType: u.description.Checksum.Type,
		StorageClass: types.StorageClassStandard,
	}
	result.PartNumberMarker, _ = strconv.Atoi(aws.ToString(input.PartNumberMarker)) // The library has checked it.
	var numbers []int
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil && number > result.PartNumberMarker {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	result.Parts = make([]s3response.Part, min(len(numbers), result.MaxParts))
	if count := len(result.Parts); count > 0 {
		result.IsTruncated, result.NextPartNumberMarker = count < len(numbers), numbers[count-1]
	}
	err = runInParallel(len(result.Parts), func(index int) error {
		part, err := u.describeFile(u.getPartPath(numbers[index]))
		if err != nil {
			return u.convertAbsence(err)
		}
		result.Parts[index] = s3response.Part{
			PartNumber: numbers[index], ETag: part.ETag, Size: part.info.Size(), LastModified: part.info.ModTime(),
		}
		part.Checksum.storeIn(&result.Parts[index])
		return nil
	})
	return result, err
}
