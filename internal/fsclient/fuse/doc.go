// Package fuse serves a Vulcan namespace to the kernel through FUSE.
//
// # Nodes
//
// In this package, as in the FUSE protocol, a node is a kernel inode (kernelNode), not a
// member of the cluster. Words in capitals, such as LOOKUP, are FUSE requests. Labels such
// as F3 and N2 name the guarantees in docs/user/guarantees.md.
//
// The kernel has one page cache and one file size per FUSE node id, so a regular
// file has one node per openfile.View. They all report the same st_ino. Package
// openfile has the rules for views and handles, and for notifying the kernel.
//
// LOOKUP does not say whether the caller will write, so it reads the flags from the
// caller's system call. An OPEN that does not suit its node fails with ESTALE, which
// makes the kernel repeat the path walk once, and that LOOKUP returns a suitable one.
//
// # Consistency
//
// Outside sealed trees (sealed_trees.go), the kernel caches no entry, no absent name and no
// attributes of a directory, so each path walk is answered by linearizable reads or by leases
// (N2, N5). Mutations and saves ignore FUSE interrupts (F3).
//
// # Renames
//
//   - rename_lock.go and next_component.go keep reads out from under the kernel's locks.
//   - exclusive_rename.go decides RENAME_NOREPLACE in a race.
//
// # Lock order
//
// inode.mu, then the locks of package openfile.
package fuse
