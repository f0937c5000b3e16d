// Package handover connects the processes that serve one FUSE connection after a reload.
//
// The newest process reads all requests, and owns all directories. Each earlier process, a predecessor, keeps the
// other nodes and the handles that it has created, and gets the requests for them through its socket. A successor
// takes over in three calls:
//
//  1. Describe returns what the kernel has agreed to. The socket has already delivered /dev/fuse.
//  2. Pause stops the reading of requests, and returns the directories.
//  3. Commit makes the successor the reader. Without it, the earlier process continues.
//
// The processes are of different releases, so a field of a message must keep its name and meaning.
// journal/mount-reload.md has the reasons for the design.
package handover

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
)

// IDCount is the size of each process's range of node and handle ids.
const IDCount = 1 << 50

// Process identifies a process of the mount.
type Process struct {
	SocketPath string
	// FirstID is the start of its range of ids.
	FirstID uint64
	// AliasPrefix begins the names that its child processes look up in the root.
	AliasPrefix string
}

// Description is the result of Describe.
type Description struct {
	// Settings has, by name, those that cannot change while the connection lasts.
	Settings map[string]string
	// InitRequest is the kernel's INIT, and RequestBytes the largest READ or WRITE.
	InitRequest  []byte
	RequestBytes int
	// Processes has the predecessors, and the reader last.
	Processes []Process
}

// Directory is a kernel node of a directory.
type Directory struct {
	// ParentID is 0 for the root.
	ID, ParentID uint64
	Name         string
	// State is an encoded namespacepb.InodeState.
	State     []byte
	IsPartial bool
	// LookupCount is 0 for a forgotten parent of a node whose FORGET is still in the kernel.
	LookupCount uint64
	// HasLostName is set if the kernel has another node under that name, or none.
	HasLostName bool
	// These are fields of the node in package fuse.
	IsDisplaced, IsOverlayLayer, MayBeBound bool
	Seal                                    *sealedtree.Record
}

// Snapshot is the result of Pause.
type Snapshot struct {
	// Directories has each parent before its children.
	Directories []Directory
	// UnservedRequests have been read from the kernel.
	UnservedRequests     [][]byte
	WasRemountedWritable bool
}

// Interest selects the requests for names that a predecessor may accept.
type Interest struct {
	Files, Directories []ids.Inode
	// KeptDirectories has those of Directories in which it accepts every LOOKUP, until it declines one.
	KeptDirectories []ids.Inode
	// CoversAllNames is set if any file can belong to a database of the predecessor.
	CoversAllNames bool
}

// Offer is a request that a predecessor may accept.
type Offer struct {
	// Request has the kernel's format.
	Request []byte
	// Directories has the directories that Request names, each after its ancestors.
	Directories []Directory
	// File is the result of a LOOKUP.
	File ids.Inode
}

// Answer is the result of an Offer.
type Answer struct {
	IsAccepted bool
	// Reply has the kernel's format. It is nil if the predecessor has sent it, or if the request has none.
	Reply []byte
}
