// Package fuse serves a Vulcan namespace to the kernel through FUSE.
//
// # Nodes
//
// The kernel has one page cache and one file size per FUSE node id, so a
// regular file has several nodes, which all report the same st_ino:
//
//   - A version node shows one immutable content: a saved version, or a preview
//     of unsaved bytes that extend one (F5). Its readers share a page cache.
//     While it is open it may advance, but only to a content that extends its
//     own (F1).
//   - A writer node shows a working copy (F2). LOOKUP does not return it, so
//     other processes reach it only through a descriptor.
//
// LOOKUP does not say whether the caller will write, so it returns a version
// node. A write OPEN converts that node to a writer node if no other thread can
// be using it. Otherwise it fails with ESTALE, which makes the kernel repeat
// the path walk once, and that thread's LOOKUP then returns a private node.
//
// # Consistency
//
// The kernel never caches the entry of a file or an absent name, so each path
// walk ends in a linearizable read (N2). It never caches the attributes of a
// directory, so a lease can answer a directory's LOOKUP while stat stays
// linearizable (N5). With Options.EntryCache it caches the entries of busy
// directories, under the rules of package entrycache. Mutations and saves ignore
// FUSE interrupts (F3).
//
// # Special cases
//
// Each has its own file, and the request handlers reach it through these functions:
//
//   - database_files.go: the users of an SQLite log or an LMDB database share one
//     writer node (setSharedRole, needsSharedWriterNode, refreshSharedNode,
//     isSharedMemory, acquireMountLock).
//   - sqlite_checkpoint.go: a read-only connection blocks checkpoints
//     (confirmSQLiteLock, saveSQLiteCheckpoint).
//   - sqlite_cache.go: a large database uses the page cache (opensLargeSQLiteDatabase).
//   - exclusive_rename.go: RENAME_NOREPLACE in a race (shouldHideRenameDestination).
//
// # Kernel notifications
//
// An inode notification makes the kernel discard the attributes in every reply
// that is in flight for the node, including the reply to the notifying request.
// A notification that covers pages waits for their READ and WRITE requests, which
// may wait for a background slot that a RELEASE occupies. Its sender must hold no
// lock that any of the three needs.
//
// # Lock order
//
// inode.lockMu or fileHandle.writebackMu, then workingCopy.mu or node.contentMu, then
// inode.mu, then node.readerMu.
package fuse
