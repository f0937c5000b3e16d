package meta

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
)

// The registration file holds a node's id until its first replica stores that id. Without the file,
// a removed node would register as a new one after a restart.

func getRegistrationPath(options Options) string {
	return filepath.Join(options.DataDirectory, "registered-node-id")
}

// readRegisteredNodeID returns 0 if the file is absent or invalid.
func readRegisteredNodeID(options Options) uint32 {
	contents, _ := os.ReadFile(getRegistrationPath(options))
	nodeID, _ := strconv.ParseUint(string(contents), 10, 32)
	return uint32(nodeID)
}

// setRegisteredNodeID stores a changed nodeID. The value 0 deletes the file.
func (n *Node) setRegisteredNodeID(nodeID uint32) {
	var err error
	switch path := getRegistrationPath(n.options); nodeID {
	case n.registeredNodeID:
	case 0:
		err = os.Remove(path)
	default:
		err = durablefile.Write(path, strconv.AppendUint(nil, uint64(nodeID), 10), 0o600)
	}
	if n.registeredNodeID = nodeID; err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.options.Logger.Warn("cannot update the registration file", "error", err)
	}
}
