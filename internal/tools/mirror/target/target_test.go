package target

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/testing/s3server"
)

var plaintext = bytes.Repeat([]byte("GATTACA-participant"), 1000)

func newDirectoryOptions(t *testing.T) Options {
	return Options{Location: t.TempDir() + "/target", KeyFile: t.TempDir() + "/key", CanInitialize: true}
}

func openTarget(t *testing.T, options Options) *Target {
	opened, err := Open(t.Context(), options)
	require.NoError(t, err)
	return opened
}

func listBlocks(ctx context.Context, opened *Target) (hashes []block.Hash, _ error) {
	for hash, err := range opened.ListBlocks(ctx) {
		if err != nil {
			return nil, err
		}
		hashes = append(hashes, hash)
	}
	return hashes, nil
}

func TestDirectory(t *testing.T) {
	options := newDirectoryOptions(t)
	checkContract(t, options, options.Location)
}

func TestBucket(t *testing.T) {
	server, options := s3server.Start(t), newDirectoryOptions(t)
	options.Location, options.S3Endpoint = "s3://absent/a", server.Endpoint
	_, err := Open(t.Context(), options)
	require.ErrorContains(t, err, "does not exist")
	options.Location = "s3://" + s3server.Bucket + "/a/b/"
	checkContract(t, options, server.Directory+"/data/"+s3server.Bucket)
}

// checkContract searches storageDirectory for anything that is not encrypted.
func checkContract(t *testing.T, options Options, storageDirectory string) {
	ctx, hash := t.Context(), block.Sum(plaintext)
	writer := openTarget(t, options)
	require.True(t, writer.HasCreatedKey)
	_, err := writer.GetBlock(ctx, hash)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, writer.PutBlock(ctx, hash, plaintext))
	require.NoError(t, writer.CreateRecord(ctx, "participant", nil))
	require.ErrorIs(t, writer.CreateRecord(ctx, "participant", nil), fs.ErrExist)
	require.NoError(t, writer.PutRecord(ctx, "participant", plaintext))
	require.NoError(t, filepath.WalkDir(storageDirectory, func(path string, _ fs.DirEntry, err error) error {
		contents, _ := os.ReadFile(path)
		require.NotContains(t, path+string(contents), "participant")
		require.NotContains(t, path+string(contents), hash.String())
		return err
	}))

	options.CanInitialize = false
	reader := openTarget(t, options)
	require.False(t, reader.HasCreatedKey)
	require.Equal(t, plaintext, requireValue(reader.GetBlock(ctx, hash)))
	require.Equal(t, plaintext, requireValue(reader.GetRecord(ctx, "participant")))
	require.Equal(t, []block.Hash{hash}, requireValue(listBlocks(ctx, reader)))
	require.Equal(t, []string{"participant"}, requireValue(reader.ListRecords(ctx)))
	require.True(t, requireValue(reader.HasBlock(ctx, hash)))
	cancelledCtx, cancel := context.WithCancel(ctx)
	cancel()
	_, err = reader.ListRecords(cancelledCtx)
	require.ErrorIs(t, err, context.Canceled)
	for range 2 {
		require.NoError(t, writer.DeleteBlock(ctx, hash))
		require.NoError(t, writer.DeleteRecord(ctx, "participant"))
	}
	require.False(t, requireValue(reader.HasBlock(ctx, hash)))
	require.Empty(t, requireValue(reader.ListRecords(ctx)))
}

func TestOpenRefusesOtherKeysAndLocations(t *testing.T) {
	options, other := newDirectoryOptions(t), newDirectoryOptions(t)
	require.NoError(t, openTarget(t, options).PutRecord(t.Context(), "root", nil))
	requireError := func(options Options, expected string) {
		_, err := Open(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
	requireError(Options{Location: options.Location, KeyFile: other.KeyFile, CanInitialize: true}, "first push")
	require.NoFileExists(t, other.KeyFile)
	openTarget(t, other)
	requireError(Options{Location: options.Location, KeyFile: other.KeyFile}, "is not its key")
	requireError(Options{Location: options.Location, KeyFile: os.DevNull}, "is not a key file")
	requireError(Options{Location: t.TempDir(), KeyFile: options.KeyFile}, "is not a mirror")
	requireError(Options{Location: "ftp://name"}, "expected a directory or s3://")
	requireError(Options{Location: "s3://name", S3Endpoint: "no-scheme"}, "--s3-endpoint")
	require.NoError(t, os.Remove(filepath.Join(options.Location, descriptorKey)))
	require.NoError(t, os.Remove(filepath.Join(options.Location, descriptorCopyKey)))
	requireError(options, "is damaged")
}

func TestChangedObjectsAreDetected(t *testing.T) {
	ctx, opened := t.Context(), openTarget(t, newDirectoryOptions(t))
	hash, otherHash := block.Sum(plaintext), block.Sum(nil)
	path := filepath.Join(opened.Location, opened.makeBlockKey(hash))
	require.NoError(t, opened.PutBlock(ctx, hash, plaintext))
	require.NoError(t, opened.PutBlock(ctx, otherHash, plaintext))
	_, err := opened.GetBlock(ctx, otherHash)
	require.ErrorIs(t, err, ErrDamaged)
	sealed := requireValue(os.ReadFile(path))
	other := requireValue(os.ReadFile(filepath.Join(opened.Location, opened.makeBlockKey(otherHash))))
	for _, contents := range [][]byte{nil, sealed[:len(sealed)-1], append([]byte{^sealed[0]}, sealed[1:]...), other} {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		_, err := opened.GetBlock(ctx, hash)
		require.ErrorIs(t, err, ErrDamaged)
	}
	temporaryPath := filepath.Dir(path) + "/.interrupted"
	require.NoError(t, os.Rename(path, temporaryPath))
	require.Equal(t, []block.Hash{otherHash}, requireValue(listBlocks(ctx, opened)))
	require.NoError(t, opened.DeleteTemporaryFiles(ctx))
	require.NoFileExists(t, temporaryPath)
}

func TestRateLimit(t *testing.T) {
	options := newDirectoryOptions(t)
	options.BytesPerSecond = int64(len(plaintext) / 10)
	synctest.Test(t, func(t *testing.T) {
		opened, start := openTarget(t, options), time.Now()
		require.NoError(t, opened.PutBlock(t.Context(), block.Sum(plaintext), plaintext))
		requireValue(opened.GetBlock(t.Context(), block.Sum(plaintext)))
		require.InDelta(t, 20, time.Since(start).Seconds(), 0.2)
	})
}

func TestOpenRefusesLocationsOfOtherPrograms(t *testing.T) {
	options := newDirectoryOptions(t)
	t.Chdir(t.TempDir())
	for _, options.Location = range []string{"backup@offsite:vulcan", "offsite:vulcan", `\\offsite\vulcan`} {
		_, err := Open(t.Context(), options)
		require.ErrorContains(t, err, "names another machine")
		require.NoDirExists(t, options.Location)
	}
	options.Location = "./offsite:vulcan"
	openTarget(t, options)
}

func TestKeyFileMayHaveByteOrderMark(t *testing.T) {
	options := newDirectoryOptions(t)
	openTarget(t, options)
	key := requireValue(os.ReadFile(options.KeyFile))
	for _, format := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		require.NoError(t, os.WriteFile(options.KeyFile, requireValue(format.NewEncoder().Bytes(key)), 0o600))
		openTarget(t, options)
	}
}

func TestListingsOmitFilesOfOtherPrograms(t *testing.T) {
	ctx, opened := t.Context(), openTarget(t, newDirectoryOptions(t))
	require.NoError(t, opened.PutRecord(ctx, "root", nil))
	name := filepath.Base(opened.makeRecordKey("root"))
	for _, key := range []string{"records/Thumbs.db", "records/@eaDir/" + name + "@SynoEAStream", "blocks/README"} {
		require.NoError(t, opened.backend.putObject(ctx, key, nil, false))
	}
	require.Equal(t, []string{"root"}, requireValue(opened.ListRecords(ctx)))
	require.Empty(t, requireValue(listBlocks(ctx, opened)))

	require.NoError(t, opened.backend.putObject(ctx, recordPrefix+"AAAAAAAA"+name, nil, false))
	_, err := opened.ListRecords(ctx)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestListingFailsAfterTargetHasDisappeared(t *testing.T) {
	opened := openTarget(t, newDirectoryOptions(t))
	require.NoError(t, os.RemoveAll(opened.Location))
	_, err := opened.ListRecords(t.Context())
	require.ErrorContains(t, err, "has disappeared")
}

func TestTargetSurvivesLossOfEitherDescriptor(t *testing.T) {
	options := newDirectoryOptions(t)
	require.NoError(t, openTarget(t, options).PutRecord(t.Context(), "root", nil))
	readOptions := Options{Location: options.Location, KeyFile: options.KeyFile}
	for _, damageFile := range []func(path string) error{
		os.Remove,
		func(path string) error { return os.Truncate(path, 10) },
	} {
		for _, key := range []string{descriptorKey, descriptorCopyKey} {
			require.NoError(t, damageFile(filepath.Join(options.Location, key)))
			require.Equal(t, []string{"root"}, requireValue(openTarget(t, readOptions).ListRecords(t.Context())))
			openTarget(t, options)
		}
	}
	path, otherDescriptor := filepath.Join(options.Location, descriptorKey), []byte(`{"format": 1}`)
	require.NoError(t, os.WriteFile(path, otherDescriptor, 0o600))
	require.Equal(t, []string{"root"}, requireValue(openTarget(t, options).ListRecords(t.Context())))
	require.Equal(t, otherDescriptor, requireValue(os.ReadFile(path)))
}
