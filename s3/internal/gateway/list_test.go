package gateway

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// listKeys returns the keys and common prefixes of all pages.
func (f *fixture) listKeys(prefix, delimiter string, pageSize int32) (keys []string) {
	pages := s3.NewListObjectsV2Paginator(f.s3,
		&s3.ListObjectsV2Input{Bucket: bucketName, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize})
	for pages.HasMorePages() {
		page, err := pages.NextPage(f.Context())
		require.NoError(f, err)
		start := len(keys)
		for _, object := range page.Contents {
			keys = append(keys, *object.Key)
		}
		require.True(f, slices.IsSorted(keys[start:]))
		for _, commonPrefix := range page.CommonPrefixes {
			keys = append(keys, *commonPrefix.Prefix)
		}
		slices.Sort(keys[start:])
		require.LessOrEqual(f, len(keys)-start, int(pageSize))
	}
	return keys
}

func TestListingHasEachKeyOnceInByteOrder(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	keys := []string{"a.b", "a/", "a/b", "a/c.d/e", "a/c/d", "a/c0", "a0", "b-c/d-e", "b/c/d/e", "bb", "é"}
	for _, key := range keys {
		require.NoError(t, f.putObject(key, ""))
	}
	f.startUpload("a/unfinished", "data")
	temporary, err := f.files.CreateTemporary(ctx, "a", 0o644)
	f.requireSuccess(err, f.files.Symlink(ctx, "..", "a/cycle"), f.files.Symlink(ctx, "absent", "a/dangling"))
	defer temporary.Discard()

	prefixes := []string{"", "a", "a/", "a/c", "a/c/", "b", "b/c/", "absent/", "a0/", "/", stagingName + "/"}
	for _, prefix := range prefixes {
		for _, delimiter := range []string{"", "/", "-", "c/d"} {
			var expected []string
			for _, key := range keys {
				if rest, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix {
					if before, _, isFound := strings.Cut(rest, delimiter); isFound && delimiter != "" {
						key = prefix + before + delimiter
					}
					expected = append(expected, key)
				}
			}
			for _, pageSize := range []int32{1, 1000} {
				require.Equal(t, slices.Compact(slices.Clone(expected)), f.listKeys(prefix, delimiter, pageSize),
					fmt.Sprintf("prefix %q, delimiter %q, page size %d", prefix, delimiter, pageSize))
			}
		}
	}
}

func TestKeyThatXMLCannotCarryNeedsURLEncoding(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.writeFile("a\x01b", ""))
	_, err := f.s3.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: bucketName})
	f.requireCode("InvalidRequest", err)
	listed, err := f.s3.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: bucketName, EncodingType: "url"})
	require.NoError(t, err)
	require.Equal(t, "a%01b", *listed.Contents[0].Key)
}

func (f *fixture) createPipe(path string) error {
	tree := clientcore.GetTree(f.files)
	entry, err := tree.ResolveNewEntryName(f.Context(), path, false)
	if err == nil {
		_, err = tree.CreateEntry(f.Context(), entry, &namespacepb.Create{Mode: syscall.S_IFIFO | 0o644})
	}
	return err
}

func TestListingIsCompleteOrFails(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	deepDirectory := "long/" + strings.Repeat(strings.Repeat("d", maxComponentBytes)+"/", 4)
	f.requireSuccess(f.files.MkdirAll(ctx, deepDirectory, 0o755), f.writeFile(deepDirectory+"file", ""),
		f.putObject("special/", ""), f.createPipe("special/pipe"),
		f.files.MkdirAll(ctx, "latin1/\xe9", 0o755), f.writeFile("latin1/\xe9/file", ""))
	for _, prefix := range []string{"long/", deepDirectory} {
		require.Equal(t, []string{deepDirectory + "file"}, f.listKeys(prefix, "", 1))
	}
	f.requireGetCode("KeyTooLongError", deepDirectory+"file")

	require.Equal(t, []string{"special/", "special/pipe"}, f.listKeys("special/", "/", 1))
	f.requireGetCode("AccessDenied", "special/pipe")
	f.requireCode("AccessDenied", f.deleteObject("special/pipe"))
	require.Equal(t, []string{"special/", "special/pipe"}, f.listKeys("special/", "/", 1))

	require.Equal(t, []string{"latin1/", "long/", "special/"}, f.listKeys("", "/", 1))
	for _, delimiter := range []string{"", "/"} {
		_, err := f.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{
			Bucket: bucketName, Prefix: new("latin1/"), Delimiter: &delimiter, EncodingType: "url",
		})
		f.requireCode("InvalidRequest", err)
	}
}

func TestUploadListingHasEachUploadOfItsPrefixOnce(t *testing.T) {
	f := newFixture(t)
	for _, key := range strings.Fields("earlier failed/a failed/a failed/b/1 failed/b/2 failed/c running/a") {
		f.startUpload(key)
	}
	listUploads := func(delimiter string, pageSize int32, shouldAbort bool) (keys []string) {
		input := &s3.ListMultipartUploadsInput{
			Bucket: bucketName, Prefix: new("failed/"), Delimiter: &delimiter, MaxUploads: &pageSize,
		}
		for isTruncated := true; isTruncated; {
			page, err := f.s3.ListMultipartUploads(t.Context(), input)
			require.NoError(t, err)
			for _, listed := range page.Uploads {
				if keys = append(keys, *listed.Key); shouldAbort {
					require.NoError(t, f.abortUpload(testUpload{key: listed.Key, id: listed.UploadId}))
				}
			}
			for _, common := range page.CommonPrefixes {
				keys = append(keys, *common.Prefix)
			}
			isTruncated = *page.IsTruncated
			input.KeyMarker, input.UploadIdMarker = page.NextKeyMarker, page.NextUploadIdMarker
		}
		return slices.Sorted(slices.Values(keys))
	}
	for _, pageSize := range []int32{1, 2, 1000} {
		require.Equal(t, []string{"failed/a", "failed/a", "failed/b/", "failed/c"}, listUploads("/", pageSize, false))
	}
	require.Equal(t, []string{"failed/a", "failed/a", "failed/b/1", "failed/b/2", "failed/c"}, listUploads("", 1, true))
	require.Equal(t, []string{"earlier", "running/a"}, f.listUploadKeys())
}
