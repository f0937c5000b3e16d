package faulttest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	// toleratedFaults selects every tolerated fault of the default set, and allFaults selects every fault.
	toleratedFaults = "tolerated"
	allFaults       = "all"
)

// fault is one way to break the cluster. After inject, the caller waits, and then ends the
// testbed's faults and starts stopped nodes.
type fault struct {
	inject func(*session) error
	// isTolerated means that no call may fail. Under any fault, no answer may be wrong.
	isTolerated bool
	// losesCopies means that repair must finish before the next fault.
	losesCopies bool
	// breaksMount means that calls may fail while the cluster is healthy.
	breaksMount bool
	// fillsCluster means that saves may give ENOSPC, and that history may be discarded.
	fillsCluster bool
	// A fault that needs loop disks or a binary with the clock overlay is not in the default set.
	needsLoopDisks, needsClockOverlay bool
	// needsRacks means that servers share failure domains. Otherwise each is its own.
	needsRacks bool
}

var faults = map[string]fault{
	"kill":       {isTolerated: true, inject: func(s *session) error { return s.Kill(s.chooseFaultTargets()) }},
	"pause":      {isTolerated: true, inject: func(s *session) error { return s.Pause(s.chooseFaultTargets()) }},
	"partition":  {isTolerated: true, inject: func(s *session) error { return s.Partition(s.chooseFaultTargets()) }},
	"one-way":    {isTolerated: true, inject: (*session).partitionOneWay},
	"depose":     {isTolerated: true, inject: (*session).cutMetadataLinks},
	"drain":      {isTolerated: true, inject: (*session).drainAndResume},
	"empty-disk": {isTolerated: true, losesCopies: true, inject: (*session).eraseDisks},
	"old-disk":   {isTolerated: true, losesCopies: true, inject: (*session).rollBackDisks},
	"bit-flip":   {isTolerated: true, losesCopies: true, inject: (*session).flipBits},
	"truncation": {isTolerated: true, losesCopies: true, inject: (*session).truncateFiles},

	"clock-step":    {isTolerated: true, needsClockOverlay: true, inject: (*session).stepClock},
	"clock-rate":    {isTolerated: true, needsClockOverlay: true, inject: (*session).driftClocksRandomly},
	"domain-outage": {isTolerated: true, losesCopies: true, needsRacks: true, inject: (*session).failOneDomain},
	"storage-mtu":   {isTolerated: true, losesCopies: true, inject: (*session).dropLargeStoragePackets},
	"truncated-log": {isTolerated: true, losesCopies: true, inject: (*session).truncateLog},
	"failed-disk":   {isTolerated: true, losesCopies: true, needsLoopDisks: true, inject: (*session).failDisks},
	"hung-disk":     {isTolerated: true, losesCopies: true, needsLoopDisks: true, inject: (*session).hangDisks},
	"full-disk":     {isTolerated: true, losesCopies: true, needsLoopDisks: true, inject: (*session).fillThreeDisks},

	"rolling-restart": {isTolerated: true, inject: (*session).restartMetadataNodesInTurn},

	"cut-link":     {isTolerated: true, inject: (*session).cutOneLink},
	"packet-loss":  {isTolerated: true, inject: (*session).losePackets},
	"slow-link":    {inject: (*session).slowOneLink},
	"metadata-mtu": {inject: (*session).dropLargeMetadataPackets},

	"kill-all": {breaksMount: true, inject: func(s *session) error { return s.Kill(s.Nodes) }},
	"kill-mount": {breaksMount: true, inject: func(s *session) error {
		return s.Kill(s.chooseNodes(s.Mounts, 1))
	}},
	"pause-mount":     {breaksMount: true, inject: (*session).pauseMountPastSession},
	"partition-mount": {breaksMount: true, inject: (*session).partitionMountWithMinority},
	"restart-mount":   {breaksMount: true, inject: (*session).restartMountRepeatedly},
	"start-with-cut-link": {breaksMount: true,
		inject: (*session).restartWithCutLinks},
	"clock-rate-partition": {breaksMount: true, needsClockOverlay: true,
		inject: (*session).partitionMountWithSlowClock},

	"truncated-majority": {losesCopies: true, inject: (*session).formTruncatedMajority},
	"lose-last-holders":  {losesCopies: true, inject: (*session).stopLastHolders},
	"stale-majority":     {losesCopies: true, inject: (*session).formStaleMajority},
	"restored-majority":  {losesCopies: true, inject: (*session).formRestoredMajority},
	"damaged-majority":   {losesCopies: true, inject: (*session).formDamagedMajority},
	"restart-storm":      {inject: (*session).restartRepeatedly},
	"lose-majority":      {inject: (*session).pauseMajority},
	"power-loss":         {breaksMount: true, needsLoopDisks: true, inject: (*session).cutAllPower},
	"full-cluster": {fillsCluster: true, losesCopies: true, needsLoopDisks: true, needsRacks: true,
		inject: (*session).fillCluster},
}

// ListFaults returns the names for Options.Faults.
func ListFaults() []string {
	return append(slices.Sorted(maps.Keys(faults)), toleratedFaults, allFaults)
}

func checkFaultNames(names []string) error {
	for _, name := range names {
		if !slices.Contains(ListFaults(), name) {
			return fmt.Errorf("unknown fault %q: expected one of %v", name, ListFaults())
		}
	}
	return nil
}

// selectFaults expands Options.Faults.
func selectFaults(names []string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(faults)), func(name string) bool {
		isDefault := !faults[name].needsLoopDisks && !faults[name].needsClockOverlay
		isSelected := slices.Contains(names, name) || slices.Contains(names, allFaults) ||
			isDefault && (len(names) == 0 || faults[name].isTolerated && slices.Contains(names, toleratedFaults))
		return !isSelected
	})
}

func (s *session) sleepUpTo(limit time.Duration) error {
	return testbed.Sleep(s.ctx, time.Duration(s.random.Int64N(int64(limit))))
}

func (s *session) partitionOneWay() error {
	targets := s.chooseFaultTargets()
	if s.random.IntN(2) == 0 {
		return s.DropPackets(targets, testbed.Exclude(s.Nodes, targets))
	}
	return s.DropPackets(testbed.Exclude(s.Nodes, targets), targets)
}

// cutMetadataLinks leaves a deposed leader within reach of every client, so that it would
// serve stale reads if it could.
func (s *session) cutMetadataLinks() error {
	minority := s.chooseMinority()
	return s.CutLinks(minority, testbed.Exclude(s.Meta, minority))
}

// drainAndResume kills nodes while blocks move off a storage node, and then cancels the drain.
func (s *session) drainAndResume() error {
	drained := s.chooseNodes(s.Storage, 1)[0]
	return runSteps(
		func() error { return s.RunCommand(s.ctx, "node", "drain", drained.Name) },
		func() error { return s.sleepUpTo(2 * time.Second) },
		func() error { return s.Kill(s.chooseFaultTargets()) },
		func() error { return s.sleepUpTo(2 * time.Second) },
		func() error { return s.RunCommand(s.ctx, "node", "resume", drained.Name) },
	)
}

func (s *session) eraseDisks() error {
	targets := s.chooseFaultTargets()
	return runSteps(
		func() error { return s.Kill(targets) },
		func() error { return s.EraseDisks(targets) },
	)
}

// rollBackDisks lets nodes acknowledge writes for a while, and then restores their earlier disks.
func (s *session) rollBackDisks() error {
	targets := s.chooseFaultTargets()
	return runSteps(
		func() error { return s.Kill(targets) },
		func() error { return s.CopyDisks(targets) },
		func() error { return s.StartStoppedNodes(s.ctx) },
		func() error { return s.WaitUntilSucceeds(s.ctx, "status") },
		func() error { return s.sleepUpTo(3 * time.Second) },
		func() error { return s.Kill(targets) },
		func() error { return s.RestoreDisks(targets) },
	)
}

func (s *session) flipBits() error {
	return s.FlipBits(append(s.chooseNodes(s.Storage, 2), s.Mounts...), s.random)
}

// truncateFiles damages one running and one stopped storage node, and all disk caches.
func (s *session) truncateFiles() error {
	targets := s.chooseNodes(s.Storage, 2)
	return runSteps(
		func() error { return s.Kill(targets[:1]) },
		func() error { return s.TruncateFiles(append(targets, s.Mounts...), s.random) },
	)
}

func (s *session) pauseMountPastSession() error {
	return runSteps(
		func() error { return s.Pause(s.chooseNodes(s.Mounts, 1)) },
		func() error { return testbed.Sleep(s.ctx, sessionTimeout) },
	)
}

func (s *session) partitionMountWithMinority() error {
	return runSteps(
		func() error { return s.Partition(append(s.chooseMinority(), s.chooseNodes(s.Mounts, 1)...)) },
		func() error { return s.sleepUpTo(callTimeout) },
	)
}

func (s *session) pauseMajority() error {
	return runSteps(
		func() error { return s.Pause(s.chooseNodes(s.Meta, len(s.Meta)/2+1)) },
		func() error { return s.sleepUpTo(callTimeout) },
	)
}

func (s *session) cutAllPower() error {
	return runSteps(
		func() error { return s.CutPower(s.ListServers()) },
		func() error { return s.Kill(s.Mounts) },
	)
}

// restartRepeatedly kills servers during their recovery and during elections.
func (s *session) restartRepeatedly() error {
	for range 12 {
		targets := append(s.chooseMinority(), s.chooseNodes(s.Storage, 1)...)
		err := runSteps(
			func() error { return s.Kill(targets) },
			func() error { return errors.Join(s.StartNode(targets[0]), s.StartNode(targets[1])) },
			func() error { return s.sleepUpTo(time.Second) },
		)
		if err != nil {
			return err
		}
	}
	return nil
}
