package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
)

// listing is one page of keys, in byte order.
type listing struct {
	*bucket
	prefix, delimiter string
	maxCount          int
	// marker is the last key or common prefix that this page or an earlier one has.
	marker string

	entries     []listedEntry
	prefixes    []types.CommonPrefix
	isTruncated bool
}

type listedEntry struct {
	key   string
	entry fs.DirEntry
}

// visitDirectory adds the keys that begin with directoryKey, which is empty or ends with a slash. An unreadable
// directory fails the page, because a client would take the omitted keys for deleted ones.
func (l *listing) visitDirectory(directoryKey string) error {
	directory, err := l.openFile("./" + directoryKey)
	if isAbsent(err) {
		return nil
	} else if err != nil {
		return err
	}
	children, err := directory.ReadDir(-1)
	if directory.Discard(); isRemoved(err) {
		return nil
	} else if err != nil {
		return err
	}
	l.recordListedDirectory(directoryKey, directory.info, children)
	var entries []listedEntry
	for _, child := range children {
		key := directoryKey + child.Name()
		if child.IsDir() {
			key += "/"
		}
		isPending := key > l.marker || child.IsDir() && strings.HasPrefix(l.marker, key)
		if isPending && strings.HasPrefix(key, l.prefix) && !isHiddenName(child.Name()) {
			entries = append(entries, listedEntry{key, child})
		}
	}
	slices.SortFunc(entries, func(a, b listedEntry) int { return strings.Compare(a.key, b.key) })
	if directory.ETag != "" && directoryKey != "" && strings.HasPrefix(directoryKey, l.prefix) {
		l.addKey(listedEntry{directoryKey, fs.FileInfoToDirEntry(directory.info)})
	}
	for _, next := range entries {
		if err := l.visitEntry(next); err != nil || l.isTruncated {
			return err
		}
	}
	return nil
}

func (l *listing) visitEntry(next listedEntry) error {
	switch next.entry.Type() {
	case fs.ModeDir:
		if findCommonPrefix(next.key, l.prefix, l.delimiter) == "" {
			return l.visitDirectory(next.key)
		}
	case fs.ModeSymlink:
		target, err := l.files.Stat(l.ctx, next.key)
		switch {
		case errors.Is(err, fs.ErrPermission): // It is listed like an unreadable file, so that a download fails.
		case err != nil:
			return ignoreAbsence(err)
		case target.IsDir():
			return nil
		default:
			next.entry = fs.FileInfoToDirEntry(target)
			if err := l.recordListedLink(next.key, target); err != nil {
				return err
			}
		}
	}
	l.addKey(next)
	return nil
}

// findCommonPrefix returns what represents key in a listing, or "" if key is listed itself. key begins with prefix.
func findCommonPrefix(key, prefix, delimiter string) string {
	index := strings.Index(key[len(prefix):], delimiter)
	if delimiter == "" || index < 0 {
		return ""
	}
	return key[:len(prefix)+index+len(delimiter)]
}

// checkEncodable refuses a key that XML 1.0 cannot carry, unless the request has asked for URL encoding. It always
// refuses one that is not UTF-8, which clients would decode as another key.
func checkEncodable(request context.Context, key string) error {
	if !utf8.ValidString(key) {
		return describeError(s3err.ErrInvalidRequest,
			fmt.Sprintf("The path %q is not UTF-8, so it has no key. Rename it on a mount.", key))
	}
	isInvalid := func(r rune) bool {
		return r < ' ' && !strings.ContainsRune("\t\n\r", r) || r == 0xfffe || r == 0xffff
	}
	if strings.ContainsFunc(key, isInvalid) && !getQuery(request).Has("encoding-type") {
		return describeError(s3err.ErrInvalidRequest,
			fmt.Sprintf("XML cannot carry the key %q. Repeat the listing with encoding-type=url.", key))
	}
	return nil
}

// visitPrefix adds the keys of the deepest directory that the prefix names. It fails if a symbolic link leads
// there, because a client would take an empty listing for deleted keys.
func (l *listing) visitPrefix() error {
	directoryKey := strings.Clone(l.prefix[:strings.LastIndexByte(l.prefix, '/')+1])
	if checkComponents(directoryKey) != nil && directoryKey != "" || l.maxCount == 0 {
		return nil //nolint:nilerr // No key has such a prefix.
	}
	link, err := l.findLinkedDirectory(strings.TrimSuffix(directoryKey, "/"))
	if err == nil && link != "" {
		if _, err = l.files.Stat(l.ctx, directoryKey); err == nil {
			return describeError(s3err.ErrAccessDenied,
				fmt.Sprintf("%q is a symbolic link. List the directory by its own key.", link))
		}
	}
	if err != nil {
		return ignoreAbsence(err)
	}
	return l.visitDirectory(directoryKey)
}

func (l *listing) addKey(next listedEntry) {
	commonPrefix := findCommonPrefix(next.key, l.prefix, l.delimiter)
	if commonPrefix != "" {
		next.key = commonPrefix
	}
	switch {
	case next.key <= l.marker:
	case len(l.entries)+len(l.prefixes) == l.maxCount:
		l.isTruncated = true
	case commonPrefix != "":
		l.prefixes, l.marker = append(l.prefixes, types.CommonPrefix{Prefix: &commonPrefix}), commonPrefix
	default:
		l.entries, l.marker = append(l.entries, next), next.key
	}
}

// describeEntry returns an object without a key if the entry has been removed.
func (l *listing) describeEntry(listed listedEntry) (s3response.Object, error) {
	object, err := l.openObject(objectKey(listed.key))
	switch {
	case err == nil:
		object.Discard()
	case errors.Is(err, s3err.GetAPIError(s3err.ErrNoSuchKey)):
		return s3response.Object{}, nil
	case errors.Is(err, fs.ErrPermission): // The record of an unreadable file is unreadable too.
		object = new(openedFile)
		if object.info, err = listed.entry.Info(); err == nil {
			object.ETag = deriveETag(object.info)
		}
	}
	if err != nil {
		return s3response.Object{}, err
	}
	owner := strconv.FormatUint(uint64(getAttributes(object.info).UID), 10)
	return s3response.Object{
		Key: &listed.key, ETag: &object.ETag, Size: new(object.info.Size()), LastModified: new(object.info.ModTime()),
		StorageClass: types.ObjectStorageClassStandard, Owner: &types.Owner{ID: &owner},
	}, nil
}

func (f *fileBackend) ListObjects(
	request context.Context, input *s3.ListObjectsInput,
) (result s3response.ListObjectsResult, err error) {
	defer convertError(&err)
	b, err := f.openBucket(request, *input.Bucket)
	if err != nil {
		return result, err
	}
	l := &listing{
		bucket: b, prefix: aws.ToString(input.Prefix), delimiter: aws.ToString(input.Delimiter),
		marker: aws.ToString(input.Marker), maxCount: int(aws.ToInt32(input.MaxKeys)),
	}
	err = l.visitPrefix()
	for _, listed := range l.entries {
		err = cmp.Or(err, checkEncodable(request, listed.key))
	}
	for _, common := range l.prefixes {
		err = cmp.Or(err, checkEncodable(request, *common.Prefix))
	}
	if err != nil {
		return result, err
	}
	objects := make([]s3response.Object, len(l.entries))
	err = runInParallel(len(objects), func(index int) (err error) {
		objects[index], err = l.describeEntry(l.entries[index])
		return err
	})
	result = s3response.ListObjectsResult{
		Name: input.Bucket, Prefix: &l.prefix, Delimiter: utils.GetStringPtr(l.delimiter), Marker: input.Marker,
		MaxKeys: input.MaxKeys, IsTruncated: &l.isTruncated, CommonPrefixes: l.prefixes,
		Contents: slices.DeleteFunc(objects, func(object s3response.Object) bool { return object.Key == nil }),
	}
	if l.isTruncated {
		result.NextMarker = &l.marker
	}
	return result, err
}

// ListObjectsV2 encodes its token, because XML cannot carry every key.
func (f *fileBackend) ListObjectsV2(
	request context.Context, input *s3.ListObjectsV2Input,
) (result s3response.ListObjectsV2Result, err error) {
	marker, err := base64.RawURLEncoding.DecodeString(aws.ToString(input.ContinuationToken))
	if err != nil {
		return result, describeError(s3err.ErrInvalidRequest, "The continuation token is not one of this gateway.")
	}
	page, err := f.ListObjects(request, &s3.ListObjectsInput{
		Bucket: input.Bucket, Prefix: input.Prefix, Delimiter: input.Delimiter, MaxKeys: input.MaxKeys,
		Marker: new(max(string(marker), aws.ToString(input.StartAfter))),
	})
	result = s3response.ListObjectsV2Result{
		Name: page.Name, Prefix: page.Prefix, Delimiter: page.Delimiter, MaxKeys: page.MaxKeys,
		StartAfter: omitEmpty(input.StartAfter), ContinuationToken: omitEmpty(input.ContinuationToken),
		IsTruncated: page.IsTruncated, Contents: page.Contents, CommonPrefixes: page.CommonPrefixes,
		KeyCount: new(int32(len(page.Contents) + len(page.CommonPrefixes))),
	}
	if page.NextMarker != nil {
		result.NextContinuationToken = new(base64.RawURLEncoding.EncodeToString([]byte(*page.NextMarker)))
	}
	if !aws.ToBool(input.FetchOwner) {
		for index := range result.Contents {
			result.Contents[index].Owner = nil
		}
	}
	return result, err
}

// ListObjectVersions lists each object as its only version. Tools call it to empty a bucket.
func (f *fileBackend) ListObjectVersions(
	request context.Context, input *s3.ListObjectVersionsInput,
) (s3response.ListVersionsResult, error) {
	page, err := f.ListObjects(request, &s3.ListObjectsInput{
		Bucket: input.Bucket, Prefix: input.Prefix, Delimiter: input.Delimiter, MaxKeys: input.MaxKeys,
		Marker: input.KeyMarker,
	})
	result := s3response.ListVersionsResult{
		Name: page.Name, Prefix: page.Prefix, Delimiter: page.Delimiter, MaxKeys: page.MaxKeys,
		KeyMarker: input.KeyMarker, VersionIdMarker: input.VersionIdMarker, IsTruncated: page.IsTruncated,
		CommonPrefixes: page.CommonPrefixes, NextKeyMarker: page.NextMarker,
	}
	if page.NextMarker != nil {
		result.NextVersionIdMarker = new("null")
	}
	for _, object := range page.Contents {
		result.Versions = append(result.Versions, s3response.ObjectVersion{
			Key:          object.Key,
			VersionId:    new("null"),
			IsLatest:     new(true),
			ETag:         object.ETag,
			Size:         object.Size,
			LastModified: object.LastModified,
			Owner:        object.Owner,
			StorageClass: types.ObjectVersionStorageClassStandard,
		})
	}
	return result, err
}
