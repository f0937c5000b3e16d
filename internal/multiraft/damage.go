package multiraft

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// N6: a directory with detectable damage counts as a lost disk. A start renames it
// and continues with an empty one. It is never deleted, since the peers may have
// lost their disks too.

const (
	// damageFileName records for the next start that a running node found damage.
	damageFileName         = "damaged"
	damagedDirectorySuffix = ".damaged-"
)

// recoverOrReplaceDirectory is recoverNode, on an empty directory after damage.
func (host *Host) recoverOrReplaceDirectory() error {
	fileSystem, directory := host.options.FS, host.options.Directory
	var damage error = fserr.New(fserr.Corrupt, "the previous process found damage")
	if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, damageFileName)); err != nil {
		if damage = host.recoverNode(); !fserr.Is(damage, fserr.Corrupt) {
			return damage
		}
	}
	_ = host.closeFiles() // A damaged database may report the damage again.
	host.log, host.store = nil, nil
	renamed := directory + damagedDirectorySuffix + time.Now().UTC().Format("20060102T150405.000")
	if err := fileSystem.Rename(directory, renamed); err != nil {
		return errors.Join(damage, err)
	}
	host.options.Logger.Error("the data directory is damaged; rebuilding this node from its peers",
		"error", damage, "renamed_to", renamed)
	return host.recoverNode()
}

// listDamagedDirectories returns the directories that any start has renamed.
func (host *Host) listDamagedDirectories() (paths []string, err error) {
	fileSystem, directory := host.options.FS, host.options.Directory
	parent := fileSystem.PathDir(directory)
	names, err := fileSystem.List(parent)
	for _, name := range names {
		if strings.HasPrefix(name, fileSystem.PathBase(directory)+damagedDirectorySuffix) {
			paths = append(paths, fileSystem.PathJoin(parent, name))
		}
	}
	return paths, err
}

// fail stops the host after a disk error. Nothing that depends on the failed
// write has been acknowledged, and nothing will be.
func (host *Host) fail(err error) {
	if host.ctx.Err() != nil {
		return
	}
	fileSystem, nextStep := host.options.FS, "repair or replace the disk, and start the node again"
	if fserr.Is(err, fserr.Corrupt) {
		nextStep = "start the node again; it keeps the damaged files and rebuilds itself from its peers"
		path := fileSystem.PathJoin(host.options.Directory, damageFileName)
		// If this is lost, the next process finds the damage again.
		if file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			file.Close()
		}
	}
	err = fmt.Errorf("%w; %s", err, nextStep)
	host.options.Logger.Error("the Raft host stops after a disk error", "error", err)
	host.stop(err)
}
