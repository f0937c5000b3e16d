package namespace

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// pageReader implements blocklist.PageReader.
type pageReader struct {
	keyspace
	database pebble.Reader
	inode    ids.Inode
}

func (r Reader) newPageReader(inode ids.Inode) pageReader {
	return pageReader{keyspace: r.keyspace, database: r.database, inode: inode}
}

func (r pageReader) makePageKey(t table, id uint64) key {
	return r.makeInodeKey(t, r.inode).addNumber(id)
}

// ReadPage fails with the kind NotFound if the page's versions were reclaimed
// after the caller read their root.
func (r pageReader) ReadPage(id uint64) (*shardpb.Page, error) {
	page, err := readRecord[shardpb.Page](r.database, r.makePageKey(tablePage, id))
	if err == nil && page == nil {
		return nil, fserr.New(fserr.NotFound, "page %d of inode %d does not exist", id, r.inode)
	}
	return page, err
}

// pageStore implements blocklist.PageStore. It stores the number of references
// beyond the first, and nothing for a page with one.
type pageStore struct {
	pageReader
	batch    *pebble.Batch
	lastPage uint64
}

func (s *pageStore) CreatePage(page *shardpb.Page) (uint64, error) {
	s.lastPage++
	return s.lastPage, writeRecord(s.batch, s.makePageKey(tablePage, s.lastPage), page)
}

func (s *pageStore) AddReference(id uint64) error {
	extraCount, err := s.readExtraReferences(id)
	if err != nil {
		return err
	}
	return s.writeExtraReferences(id, extraCount+1)
}

func (s *pageStore) DropReference(id uint64) (*shardpb.Page, error) {
	extraCount, err := s.readExtraReferences(id)
	if err != nil {
		return nil, err
	}
	if extraCount > 0 {
		return nil, s.writeExtraReferences(id, extraCount-1)
	}
	page, err := s.ReadPage(id)
	if err != nil {
		return nil, err
	}
	return page, s.batch.Delete(s.makePageKey(tablePage, id), nil)
}

func (s *pageStore) readExtraReferences(id uint64) (uint64, error) {
	value, _, err := readValue(s.batch, s.makePageKey(tablePageReferences, id))
	count, _ := binary.Uvarint(value)
	return count, err
}

func (s *pageStore) writeExtraReferences(id, count uint64) error {
	if count == 0 {
		return s.batch.Delete(s.makePageKey(tablePageReferences, id), nil)
	}
	return s.batch.Set(s.makePageKey(tablePageReferences, id), binary.AppendUvarint(nil, count), nil)
}
