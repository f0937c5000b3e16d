// Package backupfile copies a cluster's metadata to a file, and restores the
// file into a new cluster that takes over the storage nodes. The file has no
// block data: the cluster keeps the blocks until the backup is released.
//
// A file is one gzip stream of length-delimited protobuf messages: a FileHeader,
// then the Pages of all shards, interleaved. An empty page ends a shard.
package backupfile

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
)

// maxMessageBytes binds both the writer and the reader. It allows for a header with millions of certificate records.
const maxMessageBytes = 256 << 20

var unmarshalOptions = protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}

// fileWriter is safe for concurrent use.
type fileWriter struct {
	mu         sync.Mutex
	compressor *gzip.Writer
}

func (w *fileWriter) writeMessage(message proto.Message) error {
	if size := proto.Size(message); size > maxMessageBytes {
		return fmt.Errorf("a message of the backup has %d bytes, and a restore accepts at most %d",
			size, maxMessageBytes)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	_, err := protodelim.MarshalTo(w.compressor, message)
	return err
}

type fileReader struct {
	input  *bufio.Reader
	header *backuppb.FileHeader
}

func openFile(input io.Reader) (*fileReader, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, fmt.Errorf("not a backup file: %w", err)
	}
	file := &fileReader{input: bufio.NewReader(decompressor), header: new(backuppb.FileHeader)}
	if err := unmarshalOptions.UnmarshalFrom(file.input, file.header); err != nil {
		return nil, fmt.Errorf("read the header of the backup: %w", err)
	}
	if !version.Format(file.header.FormatVersion).IsSupported() {
		return nil, fmt.Errorf("the backup has format version %d, expected 1 to %d",
			file.header.FormatVersion, version.NewestFormat)
	}
	if file.getShardCount() < 1 {
		return nil, errors.New("the header of the backup lists no shard")
	}
	return file, nil
}

func (r *fileReader) getShardCount() int {
	return len(r.header.Map.GetMetadata().GetGroups()) - 1
}

// readPages visits every page that has keys. It returns nil only if every shard
// is complete and the checksum of the file is right.
func (r *fileReader) readPages(visit func(*backuppb.Page) error) error {
	isEnded := make([]bool, r.getShardCount())
	for {
		page := new(backuppb.Page)
		err := unmarshalOptions.UnmarshalFrom(r.input, page)
		switch {
		case errors.Is(err, io.EOF) && slices.Contains(isEnded, false):
			return fmt.Errorf("the backup lacks the end of shard %d", slices.Index(isEnded, false)+1)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("read the backup: %w", err)
		case page.ShardId == 0 || int(page.ShardId) > len(isEnded) || isEnded[page.ShardId-1]:
			return fmt.Errorf("the backup has an unexpected page of shard %d", page.ShardId)
		case len(page.Keys) != len(page.Values):
			return fmt.Errorf("the backup has a malformed page of shard %d", page.ShardId)
		case len(page.Keys) == 0:
			isEnded[page.ShardId-1] = true
		default:
			if err := visit(page); err != nil {
				return err
			}
		}
	}
}
