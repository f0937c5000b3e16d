package namespacetest

import (
	"cmp"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// recordTarget notes the name that a successful request gave to entry.
func (w *Workload) recordTarget(request *namespacepb.MutateRequest, entry *namespacepb.Entry) {
	switch operation := request.Operation.(type) {
	case *namespacepb.MutateRequest_Create:
		w.targets[entryName{operation.Create.Directory, string(operation.Create.Name)}] = entry
	case *namespacepb.MutateRequest_Link:
		w.targets[entryName{operation.Link.Directory, string(operation.Link.Name)}] = entry
	case *namespacepb.MutateRequest_Rename:
		w.targets[entryName{operation.Rename.DestinationDirectory, string(operation.Rename.DestinationName)}] = entry
	}
}

// addHints claims that request will succeed and that every directory is empty, which is often wrong.
func (w *Workload) addHints(request *namespacepb.MutateRequest) {
	switch operation := request.Operation.(type) {
	case *namespacepb.MutateRequest_Link:
		link := operation.Link
		link.AttributesHint = &namespacepb.Attributes{Inode: link.Entry.Inode, Mode: link.Entry.Type, LinkCount: 1}
	case *namespacepb.MutateRequest_Remove:
		remove := operation.Remove
		remove.EmptyDirectoryHint = w.targets[entryName{remove.Directory, string(remove.Name)}].GetInode()
	case *namespacepb.MutateRequest_Rename:
		rename := operation.Rename
		source := w.targets[entryName{rename.SourceDirectory, string(rename.SourceName)}]
		rename.SourceHint = cmp.Or(source, rename.SourceHint)
		rename.SourceDirectoryHint = &namespacepb.Attributes{Mode: syscall.S_IFDIR}
		if rename.SourceDirectory == Root {
			rename.SourceDirectoryHint.Mode |= 0o755
		}
		rename.MovedDirectoryHint = &namespacepb.Attributes{
			Inode: rename.SourceHint.GetInode(), Mode: syscall.S_IFDIR, LinkCount: 2,
		}
	}
}
