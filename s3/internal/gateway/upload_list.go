package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

// listOpenUploads returns the user's uploads, sorted by key and then by age.
func (b *bucket) listOpenUploads() ([]s3response.Upload, error) {
	entries, err := b.files.ReadDir(b.ctx, b.getUserDirectory("."))
	if isAbsent(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	uploads := make([]s3response.Upload, len(entries))
	err = runInParallel(len(entries), func(index int) error {
		u, err := b.openUpload(entries[index].Name())
		if errors.Is(err, s3err.GetAPIError(s3err.ErrNoSuchUpload)) {
			return nil
		} else if err != nil {
			return err
		}
		if isOpen, err := u.checkExistence(u.getPath(partsName)); !isOpen {
			return err
		}
		created, err := parseUploadID(u.id)
		owner := strconv.FormatUint(uint64(b.user.UID), 10)
		uploads[index] = s3response.Upload{
			Key:               string(u.description.Key),
			UploadID:          u.id,
			Initiated:         created,
			StorageClass:      types.StorageClassStandard,
			Owner:             s3response.Owner{ID: owner},
			Initiator:         s3response.Initiator{ID: owner},
			ChecksumAlgorithm: u.description.Checksum.Algorithm,
			ChecksumType:      u.description.Checksum.Type,
		}
		return err
	})
	uploads = slices.DeleteFunc(uploads, func(listed s3response.Upload) bool { return listed.Key == "" })
	slices.SortStableFunc(uploads, func(a, b s3response.Upload) int { return strings.Compare(a.Key, b.Key) })
	return uploads, err
}

func (f *fileBackend) ListMultipartUploads(
	request context.Context, input *s3.ListMultipartUploadsInput,
) (result s3response.ListMultipartUploadsResult, err error) {
	defer convertError(&err)
	b, err := f.openBucket(request, *input.Bucket)
	if err != nil {
		return result, err
	}
	uploads, err := b.listOpenUploads()
	if err != nil {
		return result, err
	}
	result = s3response.ListMultipartUploadsResult{
		Bucket: b.name, Prefix: aws.ToString(input.Prefix), Delimiter: aws.ToString(input.Delimiter),
		KeyMarker: aws.ToString(input.KeyMarker), UploadIDMarker: aws.ToString(input.UploadIdMarker),
		MaxUploads: int(aws.ToInt32(input.MaxUploads)),
	}
	fillUploadPage(&result, uploads)
	for _, listed := range result.Uploads {
		err = cmp.Or(err, checkEncodable(request, listed.Key))
	}
	for _, common := range result.CommonPrefixes {
		err = cmp.Or(err, checkEncodable(request, common.Prefix))
	}
	return result, err
}

// fillUploadPage adds the uploads that follow the markers of page. A marker's upload may have ended meanwhile.
func fillUploadPage(page *s3response.ListMultipartUploadsResult, uploads []s3response.Upload) {
	keyMarker, idMarker := page.KeyMarker, page.UploadIDMarker
	for _, listed := range uploads {
		if !strings.HasPrefix(listed.Key, page.Prefix) {
			continue
		}
		key, id := listed.Key, listed.UploadID
		if commonPrefix := findCommonPrefix(key, page.Prefix, page.Delimiter); commonPrefix != "" {
			key, id = commonPrefix, ""
		}
		if key < keyMarker || key == keyMarker && (idMarker == "" || id <= idMarker) {
			continue
		}
		if len(page.Uploads)+len(page.CommonPrefixes) == page.MaxUploads {
			page.IsTruncated = page.MaxUploads > 0
			return
		}
		if id == "" {
			page.CommonPrefixes = append(page.CommonPrefixes, s3response.CommonPrefix{Prefix: key})
		} else {
			page.Uploads = append(page.Uploads, listed)
		}
		keyMarker, idMarker = key, id
		page.NextKeyMarker, page.NextUploadIDMarker = key, id
	}
}
