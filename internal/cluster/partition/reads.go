package partition

import (
	"bytes"
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func compareNames(a, b *namespacepb.DirectoryEntry) int {
	return bytes.Compare(a.Name, b.Name)
}

// ReadDirectory returns one page of a listing. That of a split directory merges one page of
// each partition, and exceeds namespacepb.MaxPageEntries unless request has a lower limit.
func (r *Router) ReadDirectory(
	ctx context.Context, request *namespacepb.ReadDirectoryRequest,
) (*namespacepb.ReadDirectoryResponse, error) {
	readPage := func(inode uint64, layout *namespacepb.PartitionLayout) (*namespacepb.ReadDirectoryResponse, error) {
		routed := request.CloneVT()
		routed.Directory, routed.IsPartitionRead = inode, layout.IsSplit()
		return r.shards.ReadDirectory(ctx, routed)
	}
	_, pages, err := readPartitions(ctx, r, request.Directory, readPage)
	if err != nil || len(pages) == 1 {
		return pages[0], err
	}
	merged := &namespacepb.ReadDirectoryResponse{Directory: pages[0].Directory, End: true}
	for _, page := range pages {
		merged.Entries = append(merged.Entries, page.Entries...)
	}
	slices.SortFunc(merged.Entries, compareNames)
	entryCount := len(merged.Entries)
	if limit := int(request.Limit); limit > 0 && limit < min(entryCount, namespacepb.MaxPageEntries) {
		entryCount, merged.End = limit, false
	}
	for _, page := range pages {
		if !page.End {
			// The names after this page's last may follow one that was not read.
			lastIndex, _ := slices.BinarySearchFunc(merged.Entries, page.Entries[len(page.Entries)-1], compareNames)
			entryCount, merged.End = min(entryCount, lastIndex+1), false
		}
	}
	merged.Entries = merged.Entries[:entryCount]
	return merged, nil
}

// ListNameSpans returns all pages of that call for all partitions, as one page. It is sorted
// by name, and the former entries of each name are oldest first.
func (r *Router) ListNameSpans(
	ctx context.Context, request *namespacepb.ListNameSpansRequest,
) (*namespacepb.ListNameSpansResponse, error) {
	readSpans := func(inode uint64, layout *namespacepb.PartitionLayout) (*namespacepb.ListNameSpansResponse, error) {
		all, routed := new(namespacepb.ListNameSpansResponse), request.CloneVT()
		// The directory itself has the spans of every name that ended before the split.
		if len(request.Name) > 0 && inode != request.Directory && inode != layout.LocateName(request.Name) {
			return all, nil
		}
		for routed.Directory, routed.IsPartitionRead = inode, layout.IsSplit(); ; {
			page, err := r.shards.ListNameSpans(ctx, routed)
			if err != nil {
				return nil, err
			}
			all.Spans = append(all.Spans, page.Spans...)
			if routed.Cursor = page.Cursor; len(page.Cursor) == 0 {
				all.CompleteSinceNs, all.UpgradedNs = page.CompleteSinceNs, page.UpgradedNs
				all.RepeatedUntilNs = page.RepeatedUntilNs
				return all, nil
			}
		}
	}
	_, histories, err := readPartitions(ctx, r, request.Directory, readSpans)
	if err != nil {
		return nil, err
	}
	merged := histories[0]
	for _, history := range histories[1:] {
		merged.Spans = append(merged.Spans, history.Spans...)
		merged.CompleteSinceNs = max(merged.CompleteSinceNs, history.CompleteSinceNs)
		merged.RepeatedUntilNs = max(merged.RepeatedUntilNs, history.RepeatedUntilNs)
	}
	slices.SortStableFunc(merged.Spans, func(a, b *namespacepb.NameSpan) int { return bytes.Compare(a.Name, b.Name) })
	return merged, nil
}
