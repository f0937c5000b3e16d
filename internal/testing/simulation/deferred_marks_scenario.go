package simulation

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

var errMarkDeferred = errors.New("the mark is deferred")

// runDeferredMarksScenario is gcScenario with cycles that end after their reclaim. Storage nodes then sweep with
// marks that precede several epochs, fences and reclaims.
func runDeferredMarksScenario(w *world.World) error { return runDeferredMarksWithBug(w, noBug) }

func runDeferredMarksWithBug(w *world.World, bug injectedBug) error {
	return runGC(w, bug, world.DrawElement(w, 0.5, 0.8), nil)
}

// deferMark is a gc.BeforeMark. It decides at random, because safety must not depend on the production policy.
func (l *controlLeader) deferMark(context.Context) error {
	s, last := l.scenario, l.GetCycle()
	if s.deferralChance == 0 || last == nil || !s.world.DrawChance(s.deferralChance) {
		return nil
	}
	s.world.Counters["deferred mark"]++
	horizon := uint64(l.ComputeHorizon())
	if horizon > last.Horizon {
		s.world.Counters["deferred mark above the swept horizon"]++
	}
	if s.bug == bugNewHorizonWithOldMarks {
		cycle := last.CloneVT()
		cycle.Epoch, cycle.Horizon = uint64(l.GetEpoch()), horizon
		command := &controlpb.Command{Operation: &controlpb.Command_CompleteCycle{CompleteCycle: cycle}}
		if _, err := l.propose(command); err != nil {
			return err
		}
	}
	return errMarkDeferred
}
