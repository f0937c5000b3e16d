package treerepair

import (
	"fmt"
	"log/slog"
	"slices"
)

// pathsPerRecord is large because the log limits the rate of records.
const pathsPerRecord = 250

func (t *tree) logChanges(logger *slog.Logger) {
	var removedPaths, addedPaths []string
	for _, stored := range t.storedNames {
		if t.names[stored.key] != stored {
			removedPaths = append(removedPaths, t.formatPath(stored.key))
		}
	}
	for key, current := range t.names {
		if current.target != nil && current.owner == 0 {
			addedPaths = append(addedPaths, t.formatPath(key))
		}
	}
	t.logAmbiguousNames(logger)
	slices.Sort(removedPaths)
	slices.Sort(addedPaths)
	for paths := range slices.Chunk(removedPaths, pathsPerRecord) {
		logger.Warn("the repair of the tree removes names", "paths", paths)
	}
	for paths := range slices.Chunk(addedPaths, pathsPerRecord) {
		logger.Warn("the repair of the tree adds names", "paths", paths)
	}
}

// logAmbiguousNames names each linked file that keeps more names than its link count, because any may be the right one.
func (t *tree) logAmbiguousNames(logger *slog.Logger) {
	var ambiguousPaths []string
	for _, file := range t.listInodes() {
		if linkCount := int(file.attributes.GetLinkCount()); linkCount > 0 && len(file.names) > linkCount {
			for _, kept := range file.names {
				ambiguousPaths = append(ambiguousPaths, t.formatPath(kept.key))
			}
		}
	}
	for paths := range slices.Chunk(ambiguousPaths, pathsPerRecord) {
		logger.Warn("the repair of the tree keeps hard links of which a lost commit has removed some; "+
			"remove the obsolete names", "paths", paths)
	}
}

func (t *tree) formatPath(key nameKey) string {
	switch directory := t.getInode(key.directory); {
	case key.directory == rootNumber:
		return "/" + key.name
	case !directory.isLinked():
		return fmt.Sprintf("<inode %d>/%s", key.directory, key.name)
	default:
		return t.formatPath(directory.names[0].key) + "/" + key.name
	}
}
