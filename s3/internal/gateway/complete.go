package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/vulcan-fs/vulcan/client"
)

const minPartBytes = 5 << 20

// completion is one request to complete an upload.
type completion struct {
	*upload
	input      *s3.CompleteMultipartUploadInput
	etag       string
	mayReplace bool
}

func newCompletion(u *upload, input *s3.CompleteMultipartUploadInput) (c *completion, err error) {
	c = &completion{upload: u, input: input}
	parts := input.MultipartUpload.Parts
	if len(parts) == 0 {
		return nil, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	if c.etag, err = backend.ComputeMultipartETagFromPartETags(u.id, parts); err != nil {
		return nil, err
	}
	for index := 1; index < len(parts); index++ {
		if *parts[index].PartNumber <= *parts[index-1].PartNumber {
			return nil, s3err.GetInvalidPartOrderErr(u.id)
		}
	}
	c.mayReplace, err = parseWriteConditions(input.IfMatch, input.IfNoneMatch)
	return c, err
}

// run returns the published claim. A repeated request gets the same one.
func (c *completion) run() (claim, error) {
	for {
		current, err := c.findClaim()
		if err != nil {
			return current, err
		}
		if current.record == nil {
			if err := c.joinAndClaim(current.number); err != nil {
				return current, err
			}
			continue
		}
		if current.ObjectName == "" {
			return current, s3err.GetNoSuchUploadErr(c.id)
		}
		isPublished, err := c.settleClaim(current)
		if err != nil {
			return current, err
		}
		if !isPublished {
			continue
		}
		if err := c.removeParts(); err != nil {
			slog.Warn("the parts of a completed upload stay until it expires", "upload", c.directory, "error", err)
		}
		if current.ETag != c.etag {
			return current, s3err.GetNoSuchUploadErr(c.id)
		}
		return current, nil
	}
}

// joinAndClaim succeeds if the claim with number exists afterwards, whichever request has created it.
func (c *completion) joinAndClaim(number int) error {
	joined, err := c.joinParts()
	if err != nil {
		// The request that has ended the upload may have removed the parts.
		if isClaimed, _ := c.checkExistence(c.getNumberedPath(claimPrefix, number)); isClaimed {
			return nil
		}
		return err
	}
	isCreated, err := c.createClaim(claim{number, &joined})
	if !isCreated && err == nil { // After an error, the claim may exist.
		_ = c.files.Unlink(c.ctx, c.getPath(joined.ObjectName)) // Otherwise removeParts does.
	}
	return err
}

// settleClaim publishes the object of current if it has the listed parts, and otherwise withdraws it. A refused
// publication is withdrawn too, so that the client can repeat or abort the upload.
func (c *completion) settleClaim(current claim) (isPublished bool, err error) {
	objectPath, key := c.getPath(current.ObjectName), c.description.Key
	rename := c.files.RenameNoReplace
	if c.mayReplace {
		rename = c.files.Rename
	}
	var publishErr error
	if current.ETag == c.etag {
		publishErr = c.publishAt(key, func() error {
			if isPending, err := c.checkExistence(objectPath); !isPending {
				return err
			}
			isUpdated, err := c.updateInPlace(current)
			if isUpdated {
				err = c.files.Unlink(c.ctx, objectPath)
			} else if err == nil {
				err = rename(c.ctx, objectPath, string(key))
			}
			isPublished = err == nil
			return err
		})
	}
	if isPublished {
		return true, nil
	}
	c.removeEmptyParents(key)
	if isPublished, err = c.withdrawClaim(current); isPublished {
		return true, nil
	}
	return false, cmp.Or(err, publishErr)
}

// updateInPlace changes only the record of a file that current copies onto itself, as CopyObject does. It reports
// false if the key has another version by now, or the user may not write it.
func (c *completion) updateInPlace(current claim) (isUpdated bool, err error) {
	if current.SelfCopy == (versionRange{}) || !c.mayReplace {
		return false, nil
	}
	file, err := c.openFile(string(c.description.Key))
	if err == nil {
		defer file.Discard()
		if newVersionRange(file.info, 0) != current.SelfCopy {
			return false, nil
		}
		_, err = writeRecord(file.File,
			record{ETag: current.ETag, Checksum: current.Checksum, Headers: c.description.Headers})
	}
	if isAbsent(err) || errors.Is(err, fs.ErrPermission) {
		return false, nil
	}
	return err == nil, err
}

// findSelfCopy returns the version whose bytes parts are, or the zero value.
func findSelfCopy(parts []*openedFile) versionRange {
	expected := parts[0].SelfCopy
	expected.Offset = 0
	for _, part := range parts {
		if part.SelfCopy != expected {
			return versionRange{}
		}
		expected.Offset += part.info.Size()
	}
	if expected.Offset != expected.Size {
		return versionRange{}
	}
	return parts[0].SelfCopy
}

// joinParts saves the object in the upload's directory, and returns the record for its claim. It shares the
// blocks of the parts, and reads none (G6).
func (c *completion) joinParts() (record, error) {
	file, _, err := c.createTemporary(c.description.Key)
	if err != nil {
		return record{}, err
	}
	defer c.removeEmptyParents(c.description.Key)
	defer file.Discard()
	parts, size, err := c.appendParts(file.File)
	if err != nil {
		return record{}, err
	}
	if expected := c.input.MpuObjectSize; expected != nil && *expected != size {
		return record{}, s3err.GetIncorrectMpObjectSizeErr(size, *expected)
	}
	var combined restriction
	for _, part := range parts {
		combined = combined.combine(part.Restriction)
	}
	if err := c.applyRestriction(file.File, combined); err != nil {
		return record{}, err
	}
	r := record{ETag: c.etag, Headers: c.description.Headers}
	if r.Checksum, err = c.combineChecksums(parts); err != nil {
		return record{}, err
	}
	if _, err := writeRecord(file.File, r); err != nil {
		return record{}, err
	}
	name := objectPrefix + rand.Text()
	err = file.Publish(c.getPath(name), false)
	return record{ETag: r.ETag, Checksum: r.Checksum, ObjectName: name, SelfCopy: findSelfCopy(parts)},
		c.convertAbsence(err)
}

// appendParts returns the parts, closed, and their total size. It opens them in batches, because a part must be
// copied while the epoch of its open can still be pinned.
func (c *completion) appendParts(destination *client.File) (parts []*openedFile, size int64, err error) {
	for listed := range slices.Chunk(c.input.MultipartUpload.Parts, requestParallelism) {
		batch := make([]*openedFile, len(listed))
		err = runInParallel(len(batch), func(index int) (err error) {
			batch[index], err = c.openPart(listed[index])
			return err
		})
		for _, part := range batch {
			if err == nil {
				_, err = destination.CopyRange(part.File, 0, size, part.info.Size())
				size += part.info.Size()
			}
			if part != nil {
				part.Discard()
			}
		}
		if err != nil {
			return nil, 0, err
		}
		parts = append(parts, batch...)
	}
	for _, part := range parts[:len(parts)-1] {
		if part.info.Size() < minPartBytes {
			return nil, 0, s3err.GetEntityTooSmallErr(part.info.Size(), minPartBytes)
		}
	}
	return parts, size, nil
}

// openPart checks the ETag on the handle that will be copied, because a request can replace the part meanwhile.
func (c *completion) openPart(listed types.CompletedPart) (*openedFile, error) {
	part, err := c.openFile(c.getPartPath(int(*listed.PartNumber)))
	if err == nil {
		expected := findChecksum(&listed, part.Checksum.Algorithm)
		if backend.AreEtagsSame(part.ETag, *listed.ETag) &&
			expected.Algorithm == part.Checksum.Algorithm && part.Checksum.verify(expected.Value) == nil {
			return part, nil
		}
		part.Discard()
	} else if !isAbsent(err) {
		return nil, err
	}
	return nil, s3err.GetInvalidPartErr(c.id, *listed.PartNumber, *listed.ETag)
}

// combineChecksums derives the object's checksum from those of its parts, and verifies the request's.
func (c *completion) combineChecksums(parts []*openedFile) (result checksum, err error) {
	declared := c.description.Checksum
	expected := findChecksum(c.input, declared.Algorithm)
	if expected.Algorithm == "" {
		return checksum{}, nil
	}
	if declared.Type != "" && c.input.ChecksumType != "" && c.input.ChecksumType != declared.Type {
		return result, s3err.GetChecksumTypeMismatchOnMpErr(declared.Type)
	}
	result = checksum{Algorithm: expected.Algorithm, Type: cmp.Or(declared.Type, c.input.ChecksumType)}
	if result.Type == "" {
		result.Type = types.ChecksumTypeFullObject
		if strings.Contains(expected.Value, "-") {
			result.Type = types.ChecksumTypeComposite
		}
	}
	for _, part := range parts {
		if part.Checksum.Algorithm != result.Algorithm {
			return result, s3err.GetChecksumTypeMismatchErr(result.Algorithm, part.Checksum.Algorithm)
		}
	}
	combine := combineCRCs
	if result.Type == types.ChecksumTypeComposite {
		combine = hashChecksums
	}
	if result.Value, err = combine(parts); err != nil {
		return result, s3err.GetChecksumSchemaMismatchErr(result.Algorithm, result.Type)
	}
	return result, result.verify(expected.Value)
}

func combineCRCs(parts []*openedFile) (value string, err error) {
	value = parts[0].Checksum.Value
	for _, part := range parts[1:] {
		value, err = utils.AddCRCChecksum(part.Checksum.Algorithm, value, part.Checksum.Value, part.info.Size())
		if err != nil {
			break
		}
	}
	return value, err
}

func hashChecksums(parts []*openedFile) (string, error) {
	composite, err := utils.NewCompositeChecksumReader(parts[0].Checksum.getHashType())
	if err != nil {
		return "", err
	}
	for _, part := range parts {
		if err := composite.Process(part.Checksum.Value); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%s-%d", composite.Sum(), len(parts)), nil
}

func (f *fileBackend) CompleteMultipartUpload(
	request context.Context, input *s3.CompleteMultipartUploadInput,
) (result s3response.CompleteMultipartUploadResult, _ string, err error) {
	defer convertError(&err)
	u, err := f.openUpload(request, input.Bucket, input.Key, aws.ToString(input.UploadId))
	if err != nil {
		return result, "", err
	}
	applyQueryChecksum(request, input)
	c, err := newCompletion(u, input)
	if err != nil {
		return result, "", err
	}
	published, err := c.run()
	if err != nil {
		return result, "", err
	}
	result.Bucket, result.Key, result.ETag = input.Bucket, input.Key, &published.ETag
	if published.Checksum.storeIn(&result); published.Checksum.Type != "" {
		result.ChecksumType = &published.Checksum.Type
	}
	return result, "", nil
}
