package gateway

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestAnyGatewayContinuesAnUpload(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	other, first := f.addGateway(f.newSettings()), newRandomText(minPartBytes+1)
	u := f.startUpload("a/file", first, "replaced")
	last, err := other.uploadPart(u, 2, "last")
	require.NoError(t, err)
	require.Equal(t, []string{"a/file"}, other.listUploadKeys())
	require.Empty(t, f.actAs(bob).listUploadKeys())
	f.requireCode("NoSuchUpload", f.actAs(bob).abortUpload(u))
	f.requireCode("NoSuchUpload", f.abortUpload(testUpload{key: new("other"), id: u.id}))
	f.requireCode("NoSuchUpload", f.abortUpload(testUpload{key: u.key, id: new("../1002")}))
	listed, err := other.s3.ListParts(ctx,
		&s3.ListPartsInput{Bucket: bucketName, Key: u.key, UploadId: u.id, PartNumberMarker: new("1")})
	require.NoError(t, err)
	require.Len(t, listed.Parts, 1)
	require.Equal(t, last.ETag, listed.Parts[0].ETag)

	f.requireCode("InvalidPart", other.completeUpload(u))
	u.parts = []types.CompletedPart{last, u.parts[0]}
	f.requireCode("InvalidPartOrder", other.completeUpload(u))
	f.requireGetCode("NoSuchKey", "a/file")
	slices.Reverse(u.parts)
	f.requireSuccess(other.completeUpload(u), f.completeUpload(u))
	firstDigest, lastDigest := md5.Sum([]byte(first)), md5.Sum([]byte("last"))
	require.Equal(t, fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstDigest[:], lastDigest[:]...))),
		f.requireObject("a/file", first+"last"))
	require.Empty(t, f.listUploadKeys())
	f.requireCode("NoSuchUpload", f.abortUpload(u))
	_, err = f.uploadPart(u, 3, "late")
	f.requireCode("NoSuchUpload", err)
	f.requireCode("EntityTooSmall", f.completeUpload(f.startUpload("small", "a", "b")))
}

func TestRefusedCompletionCanBeRepeated(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.putObject("file", "previous"))
	u := f.startUpload("file", "data")
	exclusive := u.describeCompletion()
	exclusive.IfNoneMatch = new("*")
	_, err := f.s3.CompleteMultipartUpload(t.Context(), exclusive)
	f.requireCode("PreconditionFailed", err)
	f.requireObject("file", "previous")
	require.NoError(t, f.deleteObject("file"))
	for range 2 {
		_, err = f.s3.CompleteMultipartUpload(t.Context(), exclusive)
		require.NoError(t, err)
	}
	f.requireObject("file", "data")
}

func TestNewProjectRefusesTheCompletionOfEarlierUploads(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.putObject("project/other", ""))
	u := f.startUpload("project/file", "data")
	require.NoError(t, f.cluster.SetQuota(t.Context(), f.directory+"/project", client.QuotaAmount{Files: 100}))
	f.requireCode("InvalidRequest", f.completeUpload(u))
	f.requireSuccess(f.abortUpload(u), f.completeUpload(f.startUpload("project/file", "data")))
}

func TestPartsAreCopiedFromRanges(t *testing.T) {
	f := newFixture(t)
	contents := newRandomText(minPartBytes + 100)
	require.NoError(t, f.writeFile("source", contents))
	u := f.startUpload("copy")
	for index, byteRange := range []string{"bytes=7-", "bytes=0-6"} {
		part, err := f.s3.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
			Bucket: bucketName, Key: u.key, UploadId: u.id, PartNumber: new(int32(index + 1)),
			CopySource: new("runs/source"), CopySourceRange: &byteRange,
		})
		require.NoError(t, err)
		u.parts = append(
			u.parts,
			types.CompletedPart{PartNumber: new(int32(index + 1)), ETag: part.CopyPartResult.ETag},
		)
	}
	require.NoError(t, f.completeUpload(u))
	f.requireObject("copy", contents[7:]+contents[:7])
}

func TestMultipartChecksumsAreVerified(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	computeCRC := func(data string) []byte {
		return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(data)))
	}
	encode, parts := base64.StdEncoding.EncodeToString, []string{newRandomText(minPartBytes), "last"}
	partCRCs := string(computeCRC(parts[0])) + string(computeCRC(parts[1]))
	for checksumType, expected := range map[types.ChecksumType]string{
		types.ChecksumTypeFullObject: encode(computeCRC(parts[0] + parts[1])),
		types.ChecksumTypeComposite:  encode(computeCRC(partCRCs)) + "-2",
	} {
		created, err := f.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: bucketName, Key: new(string(checksumType)),
			ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: checksumType,
		})
		require.NoError(t, err)
		u := testUpload{key: created.Key, id: created.UploadId}
		for index, contents := range parts {
			part, err := f.uploadPart(u, int32(index+1), contents)
			require.NoError(t, err)
			part.ChecksumCRC32 = new(encode(computeCRC(contents)))
			u.parts = append(u.parts, part)
		}
		_, err = f.s3.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucketName, Key: u.key, UploadId: u.id, PartNumber: new(int32(2)),
			Body: strings.NewReader("damaged"), ChecksumCRC32: u.parts[1].ChecksumCRC32,
		})
		f.requireCode("BadDigest", err)
		input := u.describeCompletion()
		input.ChecksumCRC32 = u.parts[0].ChecksumCRC32
		_, err = f.s3.CompleteMultipartUpload(ctx, input)
		f.requireCode("BadDigest", err)
		f.requireGetCode("NoSuchKey", *u.key)
		input.ChecksumCRC32 = &expected
		_, err = f.s3.CompleteMultipartUpload(ctx, input)
		require.NoError(t, err)
		head, err := f.s3.HeadObject(
			ctx,
			&s3.HeadObjectInput{Bucket: bucketName, Key: u.key, ChecksumMode: types.ChecksumModeEnabled},
		)
		require.NoError(t, err)
		require.Equal(t, &expected, head.ChecksumCRC32)
	}
}

func TestConcurrentPartAbortAndCompletionHaveOneOutcome(t *testing.T) {
	f := newFixture(t)
	other := f.addGateway(f.newSettings())
	for round := range 30 {
		u := f.startUpload(fmt.Sprint(round), "listed")
		var completeErr, otherCompleteErr, abortErr, partErr error
		var requests sync.WaitGroup
		requests.Go(func() { completeErr = f.completeUpload(u) })
		requests.Go(func() { otherCompleteErr = other.completeUpload(u) })
		requests.Go(func() {
			time.Sleep(time.Duration(round%5) * time.Millisecond) // The delays vary the interleaving.
			_, partErr = f.uploadPart(u, 1, "unlisted")
		})
		requests.Go(func() {
			time.Sleep(time.Duration(round) * time.Millisecond)
			abortErr = other.abortUpload(u)
		})
		requests.Wait()
		for _, err := range []error{completeErr, otherCompleteErr, abortErr, partErr} {
			require.Contains(t, []string{"<nil>", "NoSuchUpload", "InvalidPart"}, getErrorCode(err))
		}
		if abortErr == nil {
			require.Error(t, completeErr)
			require.Error(t, otherCompleteErr)
			f.requireGetCode("NoSuchKey", *u.key)
		} else {
			require.True(t, completeErr == nil || otherCompleteErr == nil)
			f.requireObject(*u.key, "listed")
		}
	}
	require.Empty(t, f.listUploadKeys())
}

// runCompletionSteps is a gateway that ends after stepCount steps of a completion.
func (f *fixture) runCompletionSteps(pending testUpload, stepCount int) {
	session := connectAsRoot(f.T)
	defer session.Close()
	files, err := session.WithUser(client.User{UID: alice.UID, GID: alice.GID}).Confine(f.Context(), f.directory)
	require.NoError(f, err)
	u, err := (&bucket{ctx: f.Context(), files: files, user: alice}).openUpload(*pending.id)
	require.NoError(f, err)
	c, err := newCompletion(u, pending.describeCompletion())
	require.NoError(f, err)
	current := claim{record: new(record)}
	for _, runStep := range []func(){
		func() { *current.record, err = c.joinParts() },
		func() { _, err = c.createClaim(current) },
		func() { _, err = c.settleClaim(current) },
		func() { err = c.removeParts() },
	}[:stepCount] {
		runStep()
		require.NoError(f, err)
	}
}

func TestCompletionSurvivesACrashAfterEachStep(t *testing.T) {
	f := newFixture(t)
	for stepCount := 1; stepCount <= 4; stepCount++ {
		isPublished := stepCount >= 3
		startInterrupted := func(name string) testUpload {
			u := f.startUpload(fmt.Sprint(name, stepCount, "/file"), "data")
			f.runCompletionSteps(u, stepCount)
			return u
		}
		repeated := startInterrupted("repeated")
		require.NoError(t, f.completeUpload(repeated))
		f.requireObject(*repeated.key, "data")

		replaced := startInterrupted("replaced")
		if !isPublished {
			f.requireGetCode("NoSuchKey", *replaced.key)
			require.NoError(t, f.completeUpload(replaced))
		}
		f.requireSuccess(f.putObject(*replaced.key, "newer"), f.completeUpload(replaced))
		f.requireObject(*replaced.key, "newer")
		f.requireSuccess(f.deleteObject(*replaced.key), f.completeUpload(replaced))
		require.Empty(t, f.listKeys("replaced", "/", 1000))

		aborted := startInterrupted("aborted")
		if err := f.abortUpload(aborted); isPublished {
			f.requireCode("NoSuchUpload", err)
			f.requireObject(*aborted.key, "data")
		} else {
			require.NoError(t, err)
			f.requireCode("NoSuchUpload", f.completeUpload(aborted))
			f.requireGetCode("NoSuchKey", *aborted.key)
		}
	}
	require.Empty(t, f.listUploadKeys())
	require.NotContains(t, strings.Join(f.listPaths(), " "), objectPrefix)
}

func TestUploadsExpireAfterAWeek(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("project/", ""),
		f.cluster.SetQuota(t.Context(), f.directory+"/project", client.QuotaAmount{}))
	abandoned := []testUpload{f.startUpload("file", "data"), f.startUpload("project/file", "data")}
	completed := f.startUpload("project/completed", "data")
	require.NoError(t, f.completeUpload(completed))
	expireAfter := func(delay time.Duration) {
		require.NoError(t, f.server.backend.expireUploads(time.Now().Add(delay)))
	}

	expireAfter(resultLifetime - time.Hour)
	require.NoError(t, f.completeUpload(completed))
	expireAfter(uploadLifetime - time.Hour)
	f.requireCode("NoSuchUpload", f.completeUpload(completed))
	require.Equal(t, []string{"file", "project/file"}, f.listUploadKeys())
	expireAfter(uploadLifetime)
	for _, u := range abandoned {
		f.requireCode("NoSuchUpload", f.completeUpload(u))
	}
	expireAfter(uploadLifetime + resultLifetime)
	require.Equal(t, []string{"project", "project/completed"}, f.listPaths())
}

func TestAbortNeedsNoQuota(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	u := f.startUpload("file", "part")
	require.NoError(t, f.cluster.SetQuota(ctx, f.directory, client.QuotaAmount{Bytes: 1, Files: 1}))
	f.requireCode("QuotaExceeded", f.putObject("other", "data"))
	require.NoError(t, f.abortUpload(u))
	require.Empty(t, f.listUploadKeys())
	f.requireCode("NoSuchUpload", f.completeUpload(u))
}

func TestPartWhoseTemporaryFileIsRemovedCanBeRepeated(t *testing.T) {
	f := newFixture(t)
	started := f.startUpload("file")
	files := f.files.WithUser(client.User{UID: alice.UID, GID: alice.GID})
	u, err := (&bucket{ctx: t.Context(), files: files, user: alice}).openUpload(*started.id)
	require.NoError(t, err)
	_, _, err = u.saveFile(u.getPartPath(1), true, func(file *client.File) (record, error) {
		return record{}, f.files.Unlink(t.Context(), file.Name())
	})
	require.Equal(t, errTemporaryFileRemoved, err)
}

func TestEndedUploadKeepsNoKey(t *testing.T) {
	f := newFixture(t)
	completed, aborted := f.startUpload("patient-17", "data"), f.startUpload("patient-18", "data")
	f.requireSuccess(f.completeUpload(completed), f.abortUpload(aborted), f.deleteObject("patient-17"))
	for _, path := range f.listPaths() {
		stored, _ := f.files.GetXattr(t.Context(), path, recordXattr) // Directories have none.
		require.NotContains(t, path+string(stored), "patient")
	}
	require.NoError(t, f.completeUpload(completed))
	completed.key = aborted.key
	f.requireCode("NoSuchUpload", f.completeUpload(completed))
}

func TestCopyByPartsOntoItselfKeepsTheFile(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	first, second := newRandomText(minPartBytes), newRandomText(minPartBytes)
	f.requireSuccess(f.putObject("object", first+second), f.files.Link(ctx, "object", "link"))
	copyParts := func(offsets ...int) testUpload {
		created, err := f.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: bucketName, Key: new("object"), Metadata: map[string]string{"stage": "final"},
		})
		require.NoError(t, err)
		u := testUpload{key: created.Key, id: created.UploadId}
		for index, offset := range offsets {
			number := new(int32(index + 1))
			part, err := f.s3.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
				Bucket: bucketName, Key: u.key, UploadId: u.id, PartNumber: number, CopySource: new("runs/object"),
				CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", offset, offset+minPartBytes-1)),
			})
			require.NoError(t, err)
			u.parts = append(u.parts, types.CompletedPart{PartNumber: number, ETag: part.CopyPartResult.ETag})
		}
		return u
	}
	u := copyParts(0, minPartBytes)
	f.requireSuccess(f.completeUpload(u), f.completeUpload(u))
	require.EqualValues(t, 2, getAttributes(f.statPath("object")).LinkCount)
	require.Equal(t, "final", f.headObject("object").Metadata["stage"])
	f.requireObject("object", first+second)

	u = copyParts(0, minPartBytes)
	f.requireSuccess(f.writeFile("object", second+second), f.completeUpload(u))
	f.requireObject("object", first+second)
	f.requireSuccess(f.completeUpload(copyParts(minPartBytes, 0)))
	f.requireObject("object", second+first)
	f.requireSuccess(f.completeUpload(copyParts(0)))
	f.requireObject("object", second)
}
