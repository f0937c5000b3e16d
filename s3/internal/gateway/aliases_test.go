package gateway

import (
	"fmt"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestNoDeleteOrListingFollowsALinkToADirectory(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("run42/sub/sample", "reads"), f.putObject("run42/empty/", ""),
		f.files.Symlink(ctx, "run42", "latest"))
	for _, prefix := range []string{"latest/", "latest/sub/", "latest/sub/sam"} {
		_, err := f.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucketName, Prefix: &prefix})
		f.requireCode("AccessDenied", err)
	}
	require.Empty(t, f.listKeys("latest", "", 1000))
	require.Empty(t, f.listKeys("latest/absent/", "", 1000))
	f.requireCode("AccessDenied", f.deleteObject("latest/sub/sample"))
	f.requireCode("AccessDenied", f.deleteObject("latest/empty/"))
	f.requireSuccess(f.deleteObject("latest/absent"), f.deleteObject("latest"), f.deleteObject("latest/"))
	f.requireObject("latest/sub/sample", "reads")
	require.Equal(t, []string{"latest", "run42", "run42/empty", "run42/sub", "run42/sub/sample"}, f.listPaths())

	f.requireSuccess(f.files.Symlink(ctx, "run42/sub/sample", "sample"), f.deleteObject("sample"))
	f.requireGetCode("NoSuchKey", "sample")
	f.requireObject("run42/sub/sample", "reads")
}

func TestCopyBetweenTwoKeysOfOneFileIsRefused(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("run42/sample", "reads"), f.files.Symlink(ctx, "run42", "latest"))
	settings := f.newSettings()
	settings.Buckets["alias"] = f.directory + "/latest"
	require.NoError(t, f.server.Reload(settings))
	for _, source := range []string{"runs/latest/sample", "alias/sample"} {
		f.requireCode("InvalidRequest", f.copyObject(source, "run42/sample"))
		u := f.startUpload("run42/sample")
		f.requireCode("InvalidRequest", f.copyPart(&u, source))
	}
	f.requireCode("InvalidRequest", f.copyObject("runs/run42/sample", "latest/sample"))
	f.requireSuccess(f.copyObject("runs/run42/sample", "latest/other"), f.copyObject("alias/sample", "new/sample"))
	for _, key := range []string{"run42/sample", "run42/other", "new/sample"} {
		f.requireObject(key, "reads")
	}
}

func TestDeleteKeepsTheObjectOfAnExaminedLinkToItsFile(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("work/sample", "reads"), f.files.Symlink(ctx, "work", "latest"),
		f.files.Symlink(ctx, "work/sample", "result"), f.files.Symlink(ctx, "work/sample", "second"))
	f.headObject("latest/sample")
	f.headObject("work/sample")
	f.requireCode("AccessDenied", f.deleteObject("work/sample"))
	f.requireObject("latest/sample", "reads")

	before := f.headObject("result")
	f.requireSuccess(f.deleteObject("second"), f.deleteObject("work/sample"))
	require.Equal(t, []string{"latest", "result"}, f.listPaths())
	require.Equal(t, *before.ETag, f.requireObject("result", "reads"))
	require.Equal(t, before.LastModified, f.headObject("result").LastModified)

	f.requireSuccess(f.putObject("first", "reads"), f.files.Link(ctx, "first", "second"))
	f.headObject("second")
	f.requireSuccess(f.deleteObject("first"))
	f.requireObject("second", "reads")
}

func TestDeleteReplacesALinkOnlyAfterAHeadOfItsOwnKey(t *testing.T) {
	f := newFixture(t)
	links := make([]string, 2*maxKeysPerFile)
	for index := range links {
		links[index] = fmt.Sprint("link", index)
		f.requireSuccess(f.files.Symlink(t.Context(), "sample", links[index]))
	}
	f.requireSuccess(f.putObject("sample", "reads"))
	f.headObject(links[0])
	f.requireSuccess(f.deleteObject("sample"))
	f.requireGetCode("NoSuchKey", links[0])

	f.requireSuccess(f.putObject("sample", "reads"))
	f.headObject("sample")
	for _, link := range links {
		f.headObject(link)
	}
	f.requireSuccess(f.deleteObject("sample"))
	f.requireObject(links[len(links)-1], "reads")
}

func TestDeleteCopiesItsFileToAListedDestinationOfAMove(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.putObject("published/", ""), f.files.Mkdir(ctx, "protected", 0o755))
	for _, name := range []string{"moved", "recursive", "replaced", "protected"} {
		f.requireSuccess(f.putObject("work/"+name, name))
	}
	f.requireSuccess(f.files.Chmod(ctx, "work", 0o700), f.files.Link(ctx, "work/moved", "work/second"))
	for link, name := range map[string]string{
		"published/moved": "moved", "published/other": "moved", "published/recursive": "recursive",
		"published/replaced": "replaced", "protected/protected": "protected",
	} {
		f.requireSuccess(f.files.Symlink(ctx, "../work/"+name, link))
	}
	f.listKeys("", "", 1000)
	f.requireSuccess(f.deleteObject("work/recursive"))
	f.requireGetCode("NoSuchKey", "published/recursive")

	f.listKeys("published/", "/", 1000)
	f.listKeys("protected/", "", 1000)
	f.requireSuccess(f.putObject("published/replaced", "new"), f.deleteObject("work/replaced"),
		f.deleteObject("work/moved"))
	f.requireObject("published/replaced", "new")
	f.requireObject("published/moved", "moved")
	require.Equal(t, fs.FileMode(0o600), f.statPath("published/moved").Mode())
	f.requireGetCode("NoSuchKey", "published/other")
	f.requireCode("AccessDenied", f.deleteObject("work/protected"))
	f.requireObject("protected/protected", "protected")
}

func TestListedLinkFollowsATargetThatIsReplacedWithoutAMoveOntoIt(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("published/", ""), f.putObject("work/sample", "first"),
		f.files.Symlink(t.Context(), "../work/sample", "published/sample"))
	f.listKeys("published/", "/", 1000)
	f.requireSuccess(f.deleteObject("work/sample"), f.putObject("work/sample", "second"))
	f.listKeys("published/", "/", 1000)
	f.listKeys("work/", "/", 1000)
	f.requireSuccess(f.copyObject("runs/work/sample", "backup"), f.deleteObject("work/sample"),
		f.putObject("work/sample", "third"))
	f.requireObject("published/sample", "third")
}

// advanceTime makes the gateway's records of examined keys older by duration.
func (f *fixture) advanceTime(duration time.Duration) {
	b := f.server.backend
	for _, table := range []*examinedKeys{&b.examined, &b.listedLinks, &b.listedDirectories, &b.moveDestinations} {
		table.mu.Lock()
		table.startTime = table.startTime.Add(-duration)
		for _, files := range []map[examinedFile][]examinedKey{table.current, table.previous} {
			for _, keys := range files {
				for index := range keys {
					keys[index].time = keys[index].time.Add(-duration)
				}
			}
		}
		table.mu.Unlock()
	}
}

func TestListingDuringALongMoveKeepsItsDestinations(t *testing.T) {
	f := newFixture(t)
	// An empty step takes two minutes.
	for name, sequence := range map[string]struct {
		steps  []string
		isMove bool
	}{
		"source-again": {[]string{"work", "published", "", "work", "", "work"}, true},
		"links-again":  {[]string{"published", "work", "", "published", ""}, true},
		"separate":     {[]string{"work", "", "published", "", "work"}, false},
	} {
		link, target := name+"/published/sample", name+"/work/sample"
		f.requireSuccess(f.putObject(name+"/published/", ""), f.putObject(target, "data"),
			f.files.Symlink(t.Context(), "../work/sample", link))
		for _, step := range sequence.steps {
			if step == "" {
				f.advanceTime(2 * time.Minute)
			} else {
				f.listKeys(name+"/"+step+"/", "/", 1000)
			}
		}
		require.NoError(t, f.deleteObject(target))
		require.Equal(t, sequence.isMove, f.statPath(link).Mode().IsRegular(), name)
	}
}

func TestDeleteOfALinkAndItsTargetLeavesNeither(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.files.Mkdir(ctx, "published", 0o777))
	var objects []types.ObjectIdentifier
	for index := range 50 {
		target, link := fmt.Sprint("work/", index), fmt.Sprint("published/", index)
		f.requireSuccess(f.putObject(target, "reads"), f.files.Symlink(ctx, "../"+target, link))
		objects = append(objects, types.ObjectIdentifier{Key: &target}, types.ObjectIdentifier{Key: &link})
	}
	f.listKeys("published/", "/", 1000)
	f.listKeys("work/", "/", 1000)
	deleted, err := f.s3.DeleteObjects(ctx,
		&s3.DeleteObjectsInput{Bucket: bucketName, Delete: &types.Delete{Objects: objects}})
	require.NoError(t, err)
	require.Empty(t, deleted.Errors)
	require.Empty(t, f.listKeys("", "", 1000))
}

func TestExaminedKeysAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var examined examinedKeys
		file := examinedFile{inode: 1}
		for index := range 2 * maxKeysPerFile {
			examined.recordRead(file, "runs", objectKey(fmt.Sprint(index)), false)
		}
		time.Sleep(examinationTimeout - time.Second)
		require.Len(t, examined.listKeys(file), maxKeysPerFile)
		time.Sleep(time.Second)
		require.Empty(t, examined.listKeys(file))
		for inode := range uint64(3 * maxExaminedFileCount) {
			examined.recordRead(examinedFile{inode: inode}, "runs", "key", false)
		}
		require.LessOrEqual(t, len(examined.current)+len(examined.previous), 2*maxExaminedFileCount)
	})
}
