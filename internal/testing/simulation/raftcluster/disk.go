package raftcluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const sectorBytes = 64

// disk is a data directory that loses unsynced writes in a crash.
type disk struct {
	*vfs.MemFS
	world       *world.World
	fingerprint string
	// isTearing makes a write to the Raft log reach only some of its sectors.
	isTearing bool
	// hasTorn is true after such a write. The power is off, so later writes are lost.
	hasTorn bool
	// isDamaged is true if the Raft log must be refused as corrupt.
	isDamaged bool
}

func newDisk(w *world.World, files *vfs.MemFS) *disk {
	return &disk{MemFS: files, world: w, fingerprint: fmt.Sprint(w.Random.Uint64())}
}

func (d *disk) cloneDurableFiles() *vfs.MemFS { return d.CrashClone(vfs.CrashCloneCfg{}) }

// truncateLog cuts a random segment of the Raft log at a random offset.
func (d *disk) truncateLog() {
	path := fmt.Sprintf("/segment-%d.log", d.world.Random.IntN(2))
	file, err := d.Open(path)
	world.Check(err)
	contents, err := io.ReadAll(file)
	world.Check(err)
	world.Check(file.Close())
	file, err = d.Create(path, vfs.WriteCategoryUnspecified)
	world.Check(err)
	_, err = file.Write(contents[:d.world.Random.IntN(len(contents)/2)])
	world.Check(err)
	world.Check(file.Close())
	d.isDamaged = true
}

// flipLastBit damages the last record of the stopped node's Raft log, and erases its high-water mark.
func (n *Node) flipLastBit() {
	const headerBytes, frameHeaderBytes = 4096, 24
	var lastSequence uint64
	var flip func()
	for index := range 2 {
		file, err := n.disk.MemFS.OpenReadWrite(fmt.Sprintf("/segment-%d.log", index), vfs.WriteCategoryUnspecified)
		world.Check(err)
		defer file.Close()
		data, err := io.ReadAll(file)
		world.Check(err)
		for end := headerBytes; end+frameHeaderBytes <= len(data) && bytes.HasPrefix(data[end:], data[12:20]); {
			sequence := binary.LittleEndian.Uint64(data[end+16:])
			end += frameHeaderBytes + int(binary.LittleEndian.Uint32(data[end+12:]))
			if offset := end - 1; sequence > lastSequence && offset < len(data) {
				lastSequence, flip = sequence, func() {
					_, err := file.WriteAt([]byte{data[offset] ^ 1}, int64(offset))
					world.Check(errors.Join(err, file.Sync()))
				}
			}
		}
	}
	flip()
	n.highWaterMark = raftlog.HighWaterMark{}
}

// rollBackMachine restores the stopped node's files below the file system, its high-water mark included.
func (n *Node) rollBackMachine(files *vfs.MemFS) {
	n.disk.MemFS, n.highWaterMark = files, raftlog.HighWaterMark{}
}

// OpenReadWrite is how the Raft log, and nothing else, opens its files.
func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(name, category, options...)
	return &tearingFile{file, d}, err
}

type tearingFile struct {
	vfs.File
	disk *disk
}

func (f *tearingFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.disk.isTearing {
		return f.File.WriteAt(data, offset)
	}
	if f.disk.hasTorn {
		return len(data), nil
	}
	probability := world.DrawElement(f.disk.world, 0, 0.5, 0.9, 1)
	f.disk.hasTorn = probability < 1
	for start := 0; start < len(data); start += sectorBytes {
		if f.disk.world.DrawChance(probability) {
			sector := data[start:min(start+sectorBytes, len(data))]
			if _, err := f.File.WriteAt(sector, offset+int64(start)); err != nil {
				return 0, err
			}
		}
	}
	return len(data), f.Sync()
}
