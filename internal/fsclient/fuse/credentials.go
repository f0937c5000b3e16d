package fuse

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// FUSE sends only a caller's user and primary group. This file reads the rest from
// /proc, using no file that takes the exec lock of the waiting thread.

// readCaller returns the credentials of a thread whose request carries uid and gid.
// If /proc does not show the thread, fallback says how to treat its groups.
func readCaller(thread threadID, uid, gid uint32, fallback posix.GroupSource) *namespacepb.Caller {
	caller := &namespacepb.Caller{Uid: uid, Gid: gid, CheckPermissions: true}
	status := procfs.ReadStatus(thread)
	if status == nil {
		caller.GroupSource = uint32(fallback)
		return caller
	}
	caller.Groups = parseIDs(getStatusField(status, "Groups"))
	effective, _ := strconv.ParseUint(string(getStatusField(status, "CapEff")), 16, 64)
	if capabilities := posix.Capability(effective) & posix.FileCapabilities; capabilities != 0 {
		caller.UserNamespace = readUserNamespace(thread, capabilities)
	}
	return caller
}

func getStatusField(status []byte, name string) []byte {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return bytes.TrimSpace(line)
}

func parseIDs(text []byte) []uint32 {
	var ids []uint32
	for field := range bytes.FieldsSeq(text) {
		if id, err := strconv.ParseUint(string(field), 10, 32); err == nil {
			ids = append(ids, uint32(id))
		}
	}
	return ids
}

var getOwnUIDMap = sync.OnceValue(func() []uint32 { return readIDMap(threadID(os.Getpid()), "uid_map") })

// readUserNamespace returns nil for a thread in the mount's own user namespace. As
// with NFS, a capability that one machine grants has no effect on shared files.
func readUserNamespace(thread threadID, capabilities posix.Capability) *namespacepb.UserNamespace {
	uidMap := readIDMap(thread, "uid_map")
	if slices.Equal(uidMap, getOwnUIDMap()) {
		return nil
	}
	return &namespacepb.UserNamespace{
		Capabilities: uint32(capabilities),
		UidRanges:    listMappedRanges(uidMap),
		GidRanges:    listMappedRanges(readIDMap(thread, "gid_map")),
	}
}

// readIDMap returns triples of a first id inside the namespace, a first id outside it, and a count.
func readIDMap(thread threadID, name string) []uint32 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", thread, name)) // An empty map grants nothing.
	return parseIDs(text)
}

func listMappedRanges(idMap []uint32) (ranges posix.IDRanges) {
	for ; len(idMap) >= 3; idMap = idMap[3:] {
		ranges = append(ranges, idMap[1], idMap[2])
	}
	return ranges
}
