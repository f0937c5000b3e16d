package testbed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// RestoreRaftFiles is RestoreDisks for metadata nodes, but keeps the unchanged marker file, as rsync
// or a disk image does.
func (t *Testbed) RestoreRaftFiles(nodes []Node) error {
	t.logger.Info("restore old Raft files in place", "nodes", listNames(nodes))
	return forEach(nodes, func(node Node) (err error) {
		for _, name := range []string{"segment-0.log", "segment-1.log", "state"} {
			path := filepath.Join(t.GetDataDirectory(node), "raft", name)
			err = errors.Join(err, os.RemoveAll(path),
				runTool("cp", "-a", filepath.Join(t.getCopyPath(node), "raft", name), path))
		}
		return errors.Join(err, runTool("sync", "--file-system", t.GetDataDirectory(node)),
			os.RemoveAll(t.getCopyPath(node)))
	})
}

// DamageLastRaftRecords flips a bit in the last log record of stopped metadata nodes. It deletes
// their high-water marks, whose last second a power loss would erase.
func (t *Testbed) DamageLastRaftRecords(nodes []Node) error {
	t.logger.Info("damage the last Raft records", "nodes", listNames(nodes))
	return forEach(nodes, func(node Node) error {
		return errors.Join(flipLastRaftBit(filepath.Join(t.GetDataDirectory(node), "raft")),
			os.RemoveAll(strings.TrimSuffix(t.GetConfigPath(node), ".toml")+".high-water-mark"))
	})
}

func flipLastRaftBit(directory string) error {
	const headerBytes, frameHeaderBytes = 4096, 24
	var lastSequence uint64
	var lastPath string
	var lastOffset int
	var lastByte byte
	for index := range 2 {
		path := filepath.Join(directory, fmt.Sprintf("segment-%d.log", index))
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for end := headerBytes; end+frameHeaderBytes <= len(data) && bytes.HasPrefix(data[end:], data[12:20]); {
			sequence := binary.LittleEndian.Uint64(data[end+16:])
			end += frameHeaderBytes + int(binary.LittleEndian.Uint32(data[end+12:]))
			if sequence > lastSequence && end <= len(data) {
				lastSequence, lastPath, lastOffset, lastByte = sequence, path, end-1, data[end-1]
			}
		}
	}
	return damageFile(lastPath, func(file *os.File, _ int64) error {
		_, err := file.WriteAt([]byte{lastByte ^ 1}, int64(lastOffset))
		return err
	})
}
