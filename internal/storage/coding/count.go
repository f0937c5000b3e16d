package coding

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	minCountInterval = time.Second
	// countIntervalFactor keeps the scans of the index below 1% of a core.
	countIntervalFactor = 100
)

// GetReport returns the last count of the node's records, or nil. The caller must not modify it.
func (coder *Coder) GetReport() *controlpb.CodingReport { return coder.lastCount.Load() }

func (coder *Coder) runCounts(ctx context.Context) {
	for delay := time.Duration(0); ctxtime.Sleep(ctx, delay); {
		start := time.Now()
		if setting := coder.getMap().Record().Coding; setting != nil || coder.options.Store.MayHaveFragments() {
			coder.countRecords(ctx, setting)
		}
		delay = max(minCountInterval, countIntervalFactor*time.Since(start))
	}
}

// countRecords keeps the last count after an error.
func (coder *Coder) countRecords(ctx context.Context, setting *controlpb.Coding) {
	cycle := coder.options.GetCycle()
	report := &controlpb.CodingReport{CycleEpoch: cycle.GetEpoch(), ChangedVersion: setting.GetChangedVersion()}
	for page, err := range coder.options.Store.ListPages(0, placement.GroupCount-1, listPageSize) {
		if err != nil || ctx.Err() != nil {
			return
		}
		for _, info := range page {
			if isColdCopy(info, cycle) {
				report.ColdCopyCount++
				report.ColdCopyBytes += uint64(info.Length)
			} else if info.IsFragment() {
				report.FragmentCount++
				if report.FragmentBytes += uint64(info.Length); info.GetFragmentIndex() < fragment.DataCount {
					report.CodedBytes += uint64(info.Length - fragment.PrefixSize)
				}
			}
		}
	}
	coder.lastCount.Store(report)
}
