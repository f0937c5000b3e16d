package namespace

import (
	"math"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/blocklist"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file applies namespacepb.SaveKind to a save that has missed a version of another session (F2).
//
// A fill is a commit that writes only to holes or past the end. If only fills lead from the base of a save to the
// newest version, that version has all data of the base and of those fills. So a save that covers none of its data
// is a fill too, and disjoint from them. The decision reads no version in between, which history may have dropped.

// getSave returns Commit.save, which has no effect before Format5, or on a version that is not published.
func (e *execution) getSave(commit *namespacepb.Commit) *namespacepb.Save {
	if commit.Mode != namespacepb.CommitMode_COMMIT_MODE_REPLACE || !e.isAtLeast(version.Format5) ||
		e.isHistoryOnly(commit) {
		return nil
	}
	return commit.Save
}

// getFillOrigin returns the version from which only fills lead to record.
func getFillOrigin(record *shardpb.VersionRecord) uint64 {
	return record.GetNumber() - record.GetFillDepth()
}

// getLastForeignVersion returns the last version up to newest that another session than the caller's has published.
func (e *execution) getLastForeignVersion(newest *shardpb.VersionRecord) uint64 {
	if newest.GetSession() == uint64(e.session) {
		return newest.GetSessionOrigin()
	}
	return newest.GetNumber()
}

// canMergeFill reports whether commit, which has the bytes of the version parent, applies to newest if it is a fill.
func (e *execution) canMergeFill(newest *shardpb.VersionRecord, commit *namespacepb.Commit, parent uint64) bool {
	save := e.getSave(commit)
	switch {
	case save == nil || commit.KeepSize != nil || parent > newest.GetNumber():
		return false
	case save.Kind == namespacepb.SaveKind_SAVE_KIND_PRESIZE:
		return true
	case save.Kind != namespacepb.SaveKind_SAVE_KIND_UPDATE || save.HasExactSize && newest.GetSize() > commit.Size:
		return false
	default:
		// A client decides between its own writers, whose ranges since their opens it knows.
		return parent == newest.GetNumber() ||
			getFillOrigin(newest) <= parent && parent < e.getLastForeignVersion(newest)
	}
}

// startsFillMerge is canMergeFill for the first commit of a save.
func (e *execution) startsFillMerge(newest *shardpb.VersionRecord, commit *namespacepb.Commit) bool {
	return commit.BaseVersion == commit.Save.GetBaseVersion() && e.canMergeFill(newest, commit, commit.BaseVersion)
}

// appliesTo reports whether the result of edit derives from record.
func (edit versionEdit) appliesTo(record *shardpb.VersionRecord) bool {
	return edit.isDraftMerge || edit.summary.BaseVersion == record.GetNumber()
}

// checkMissedSaves completes edit.summary. It fails with EBUSY if commit must not undo another session's version.
func (e *execution) checkMissedSaves(inode *shardpb.InodeRecord, commit *namespacepb.Commit, edit versionEdit) error {
	if !e.isAtLeast(version.Format5) {
		return nil
	}
	newest, save, summary := inode.Newest, e.getSave(commit), edit.summary
	summary.HasTruncation = summary.HasTruncation || edit.keepSize < edit.base.GetSize() || summary.IsRewrite
	summary.MustOnlyFill = summary.MustOnlyFill || edit.mustOnlyFill
	if save == nil || save.Kind == namespacepb.SaveKind_SAVE_KIND_REWRITE {
		return nil
	}
	pages, edited := e.newPageReader(getNumber(inode)), edit.base
	if edit.isDraftMerge {
		edited = newest
	}
	coveredBytes, err := blocklist.CountCoveredBytes(pages, edited.GetRoot(), edit.extents, save.RepackedBytes)
	if err != nil {
		return err
	}
	summary.CoveredDataBytes += coveredBytes
	// The commit that publishes a draft may still merge with the versions that it has missed.
	continuesDraft := commit.Draft && edit.base.GetDraftEdits() != nil
	replacesSave := !edit.appliesTo(newest) && !continuesDraft && save.BaseVersion < e.getLastForeignVersion(newest)
	if !replacesSave && !e.hasOverlappingMerge(summary, commit) || e.mayReplaceNewest(newest, save) {
		return nil
	}
	return fserr.FromErrno(syscall.EBUSY)
}

// hasOverlappingMerge reports whether commit was merged as a fill, but covers data of other writers.
func (e *execution) hasOverlappingMerge(summary *shardpb.EditSummary, commit *namespacepb.Commit) bool {
	repackedBytes := commit.Save.GetRepackedBytes()
	if commit.Draft && e.isAtLeast(version.Format8) { // The later commits of the save may have repacked bytes too.
		return summary.MustOnlyFill && summary.CoveredDataBytes > repackedBytes
	}
	return summary.MustOnlyFill && summary.CoveredDataBytes != repackedBytes
}

// mayReplaceNewest reports whether save has overwritten all of the file, rather than a part.
func (e *execution) mayReplaceNewest(newest *shardpb.VersionRecord, save *namespacepb.Save) bool {
	switch {
	case save.Kind == namespacepb.SaveKind_SAVE_KIND_OVERWRITE:
		return true
	case save.WrittenPrefixSize == 0:
		return false
	default:
		// The file had no data at the open, so the overwritten base may be only the header of a parallel job.
		return save.WrittenPrefixSize >= newest.GetSize() ||
			!e.isAtLeast(version.Format8) && save.BaseSize > 0 && getFillOrigin(newest) > save.BaseVersion
	}
}

// checkLaterFills fails with EAGAIN if draft has filled a hole of parent that laterEdits fill too.
func checkLaterFills(
	pages blocklist.PageReader, parent, draft *shardpb.VersionRecord, laterEdits []*namespacepb.Extent,
) error {
	repackedBytes, err := blocklist.CountCoveredBytes(pages, parent.GetRoot(), laterEdits, math.MaxUint64)
	if err != nil {
		return err
	}
	coveredBytes, err := blocklist.CountCoveredBytes(pages, draft.Root, laterEdits, repackedBytes)
	if err == nil && coveredBytes != repackedBytes {
		return fserr.FromErrno(syscall.EAGAIN)
	}
	return err
}

// isFill reports whether commit, after checkMissedSaves, is a fill of newest.
func (e *execution) isFill(newest *shardpb.VersionRecord, commit *namespacepb.Commit, edit versionEdit) bool {
	save, summary := e.getSave(commit), edit.summary
	switch {
	case commit.Mode == namespacepb.CommitMode_COMMIT_MODE_APPEND:
		return true
	case newest.GetSize() == 0 && edit.keepSize == 0 && summary.WrittenBytes == 0: // Even a rewriter has only sized it.
		return true
	case !edit.appliesTo(newest) || summary.HasTruncation:
		return false
	case save == nil: // Its writer may be a rewriter.
		return summary.WrittenBytes == 0
	default:
		return summary.CoveredDataBytes == save.RepackedBytes &&
			(save.Kind == namespacepb.SaveKind_SAVE_KIND_UPDATE || save.Kind == namespacepb.SaveKind_SAVE_KIND_PRESIZE)
	}
}

// recordLineage sets the fields by which later saves judge published, the successor of newest.
func (e *execution) recordLineage(
	newest, published *shardpb.VersionRecord, commit *namespacepb.Commit, edit versionEdit,
) {
	published.LockedRangeDepth = getLockedRangeDepth(newest, commit, edit, published.Number)
	published.AppendDepth = e.getAppendDepth(newest, commit, published.Number)
	if !e.isAtLeast(version.Format5) {
		return
	}
	published.Session, published.SessionOrigin = uint64(e.session), e.getLastForeignVersion(newest)
	isFill := e.isFill(newest, commit, edit)
	if isFill {
		published.FillDepth = published.Number - getFillOrigin(newest)
	}
	if !e.isAtLeast(version.Format8) {
		return
	}
	save := e.getSave(commit)
	published.LastOverwrite, published.LastExactSize = newest.GetLastOverwrite(), newest.GetLastExactSize()
	if kind := save.GetKind(); !isFill &&
		(kind == namespacepb.SaveKind_SAVE_KIND_OVERWRITE || kind == namespacepb.SaveKind_SAVE_KIND_REWRITE) {
		published.LastOverwrite = published.Number
	}
	if save.GetHasExactSize() {
		published.LastExactSize = published.Number
	}
}

// discardsSave reports whether commit undoes the save of newest without having seen it.
func (e *execution) discardsSave(newest *shardpb.VersionRecord, commit *namespacepb.Commit, edit versionEdit) bool {
	summary, wholeSize := edit.summary, commit.Size
	if edit.isMerged {
		return e.hasOverlappingMerge(summary, commit) // It has overwritten all of newest.
	}
	if save := e.getSave(commit); save != nil {
		return !edit.appliesTo(newest) && save.BaseVersion < newest.GetNumber() && max(newest.Size, save.BaseSize) > 0
	}
	if e.isAtLeast(version.Format5) {
		wholeSize = max(wholeSize, newest.GetSize())
	}
	return commit.Mode == namespacepb.CommitMode_COMMIT_MODE_REPLACE && summary.BaseVersion < newest.GetNumber() &&
		!summary.IsRewrite && newest.GetSize() > 0 && summary.WrittenBytes < wholeSize
}
