// Package faulttest checks Vulcan's promises on real processes and mounts while nodes fail
// under load. A scenario breaks a testbed in one way and returns an error if a promise
// did not hold. docs/internals/fault-harness.md describes the scenarios.
package faulttest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// Short timers make sessions expire, blocks move off failed nodes and back, and garbage
// collection cycle many times in a short run.
const (
	storageDownTimeout = 2 * time.Second
	storageOutTimeout  = 3 * time.Second
	sessionTimeout     = 4 * time.Second
	gcInterval         = 200 * time.Millisecond
	callTimeout        = 10 * time.Second
)

// Options configures a scenario.
type Options struct {
	// Directory receives the cluster and the histories. It must be absent or empty.
	Directory string
	// Executable is the vulcan binary.
	Executable                          string
	MetaCount, StorageCount, MountCount int
	// OldExecutable is the binary of an earlier release. If it is set, the cluster starts with it.
	OldExecutable string
	// Seed determines the faults, but not their timing against the load.
	Seed uint64
	// Duration is the time under load of random and churn, and of each measurement of repeated waves.
	Duration time.Duration
	// Scale is the scale of the wave and of churn.
	Scale float64
	// Faults are the faults that random draws from. The default is those that need no special testbed.
	Faults []string
	// Retention is how long random keeps history, which it then also checks. 0 makes garbage
	// collection race the load as closely as possible.
	Retention time.Duration
	// Classes restricts the load of random to these classes of objects.
	Classes []string
	// MaxStall, if not 0, fails a scenario in which a call on a healthy mount takes longer.
	MaxStall time.Duration
	Output   io.Writer
}

// session is one execution of a scenario.
type session struct {
	*testbed.Testbed
	ctx     context.Context
	options Options
	random  *rand.Rand

	injections []injection
	// adviceErr holds the unsafe advice that status gave when it named a fault.
	adviceErr error
}

type scenario struct {
	run func(*session) error
	// configure is nil for a scenario that measures the default settings.
	configure                         func(testbed.Node, *config.File)
	needsLoopDisks, needsClockOverlay bool
	// throttledRole is testbed.Options.ThrottledRole.
	throttledRole localcluster.Role
}

var scenarios = addPartialFaultScenarios(map[string]scenario{
	"random":         {run: (*session).runRandomFaults, configure: shortenTimers},
	"minority":       {run: (*session).runMinority, configure: shortenTimers},
	"mount-links":    {run: (*session).runMountLinks, configure: configureMountLinks},
	"corruption":     {run: (*session).runCorruption, configure: shortenTimers},
	"churn":          {run: (*session).runChurn, configure: shortenTimers},
	"coding":         {run: (*session).runCoding, configure: shortenTimers, needsLoopDisks: true},
	"split":          {run: (*session).runSplits, configure: configureSplits},
	"upgrade":        {run: (*session).runUpgrade, configure: shortenTimers},
	"wave-healthy":   {run: newWaveScenario(func(*session, []testbed.Node) error { return nil })},
	"wave-kill":      {run: newWaveScenario((*session).Kill)},
	"wave-pause":     {run: newWaveScenario((*session).Pause)},
	"wave-partition": {run: newWaveScenario((*session).Partition)},
	"wave-slow":      {run: newWaveScenario((*session).slowOneStorageNode)},
	"wave-repair":    {run: newWaveScenario((*session).repairAndCollect)},
	"wave-peak-kill": {run: newDelayedWaveScenario(1.0/3, (*session).Kill)},
	"wave-restart":   {run: (*session).runRollingRestart, configure: discardHistory},
	"wave-runaway":   {run: (*session).runRunaway},
	"wave-overload":  {run: (*session).runOverload, configure: discardHistory},

	"wave-mount-saturated":   {run: (*session).runSaturatedMount, configure: discardHistory},
	"wave-meta-slow-disk":    newSlowDiskScenario(localcluster.RoleMeta),
	"wave-storage-slow-disk": newSlowDiskScenario(localcluster.RoleStorage),

	"minority-drift": {run: (*session).runMinorityWithDrift, configure: shortenTimers, needsClockOverlay: true},
})

// ListScenarios returns the names that Run accepts.
func ListScenarios() []string {
	return slices.Sorted(maps.Keys(scenarios))
}

func shortenTimers(node testbed.Node, file *config.File) {
	file.Meta.SessionTimeout.Duration = sessionTimeout
	file.Meta.StorageDownTimeout.Duration = storageDownTimeout
	file.Meta.StorageOutTimeout.Duration = storageOutTimeout
	file.Meta.GCInterval.Duration = gcInterval
	file.Meta.Retention = new(config.Duration)
	file.Client.Timeout.Duration = callTimeout
	if node.Role == localcluster.RoleMount {
		// Small caches send most reads to the disk cache or the storage nodes.
		file.Client.CacheSize.Bytes = 16 << 20
		file.Client.DiskCacheSize.Bytes = 64 << 20
		file.Client.DiskCacheDirectory = testbed.GetCacheDirectory(node)
	}
}

// Run starts a cluster, runs the named scenario and kills the cluster. It must be called
// inside testbed.RunInSandbox, from a program whose "record" command runs workload.Record.
func Run(ctx context.Context, name string, options Options) error {
	selected, found := scenarios[name]
	if !found {
		return fmt.Errorf("unknown scenario %q: expected one of %s", name, strings.Join(ListScenarios(), ", "))
	}
	if options.MetaCount < 3 || options.StorageCount < 5 || options.MountCount < 2 {
		return fmt.Errorf("meta=%d, storage=%d and mounts=%d must be at least 3, 5 and 2",
			options.MetaCount, options.StorageCount, options.MountCount)
	}
	if err := checkFaultNames(options.Faults); err != nil {
		return err
	}
	isAnySelected := func(matches func(fault) bool) bool {
		return (name == "random" || name == "split") &&
			slices.ContainsFunc(selectFaults(options.Faults), func(name string) bool { return matches(faults[name]) })
	}
	if selected.needsClockOverlay || isAnySelected(func(f fault) bool { return f.needsClockOverlay }) {
		if err := clockoffset.CheckExecutable(options.Executable); err != nil {
			return fmt.Errorf("%w; see 'vulcan-faulttest overlay --help'", err)
		}
	}
	configure := func(node testbed.Node, file *config.File) {
		if selected.configure != nil {
			selected.configure(node, file)
		}
		if options.Retention > 0 {
			file.Meta.Retention = &config.Duration{Duration: options.Retention}
		}
		isServer := node.Role == localcluster.RoleMeta || node.Role == localcluster.RoleStorage
		if isServer && isAnySelected(func(f fault) bool { return f.needsRacks }) {
			file.FailureDomain = getFailureDomain(node, options.MetaCount)
		}
	}
	options.Seed = cmp.Or(options.Seed, 1+rand.Uint64N(1e9))
	fmt.Fprintf(options.Output, "scenario %s, seed %d, in %s\n", name, options.Seed, options.Directory)
	bed, err := testbed.Start(ctx, testbed.Options{
		Directory: options.Directory, Executable: cmp.Or(options.OldExecutable, options.Executable),
		MetaCount: options.MetaCount, StorageCount: options.StorageCount, MountCount: options.MountCount,
		Configure: configure, ThrottledRole: selected.throttledRole,
		UseLoopDisks: selected.needsLoopDisks || isAnySelected(func(f fault) bool { return f.needsLoopDisks }),
		Logger:       slog.New(slog.NewTextHandler(options.Output, nil)),
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	random := rand.New(rand.NewPCG(options.Seed, 0))
	err = selected.run(&session{Testbed: bed, ctx: ctx, options: options, random: random})
	return errors.Join(err, bed.CheckNodes(), bed.EndFaults(), bed.KillNodes(bed.Nodes))
}

// chooseNodes returns count random nodes.
func (s *session) chooseNodes(nodes []testbed.Node, count int) []testbed.Node {
	nodes = slices.Clone(nodes)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count:count]
}

// chooseValue returns one of values at random.
func chooseValue[T any](s *session, values ...T) T {
	return values[s.random.IntN(len(values))]
}

// chooseMinority returns one metadata node. A group has at least three replicas,
// and every node leads some groups.
func (s *session) chooseMinority() []testbed.Node {
	return s.chooseNodes(s.Meta, 1)
}

// chooseFaultTargets returns the most that may fail at once: two storage nodes and a metadata minority.
func (s *session) chooseFaultTargets() []testbed.Node {
	return append(s.chooseNodes(s.Storage, 2), s.chooseMinority()...)
}

// restartMounts empties the memory caches of all clients.
func (s *session) restartMounts() error {
	if err := s.Kill(s.Mounts); err != nil {
		return err
	}
	return s.StartStoppedNodes(s.ctx)
}

// waitUntilRepaired returns when every referenced block has three verified copies again.
func (s *session) waitUntilRepaired() error {
	if err := s.WaitUntilSucceeds(s.ctx, "fsck"); err != nil {
		return err
	}
	return s.WaitUntilSucceeds(s.ctx, "status")
}

func (s *session) checkStall(longestCall time.Duration) error {
	if s.options.MaxStall != 0 && longestCall > s.options.MaxStall {
		return fmt.Errorf("a call took %v, more than max-stall=%v", longestCall, s.options.MaxStall)
	}
	return nil
}

// runSteps runs steps in order until one fails.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
