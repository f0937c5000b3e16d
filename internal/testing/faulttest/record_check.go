package faulttest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// injection is one fault of a run, from its start until the cluster served again.
type injection struct {
	interval
	name string
}

// wasInjected reports whether a matching fault can have caused a failure in window. A descriptor
// reports a failure at its next call, which can come some seconds after the fault.
func (s *session) wasInjected(window interval, matches func(fault) bool) bool {
	return slices.ContainsFunc(s.injections, func(injected injection) bool {
		return matches(faults[injected.name]) && injected.extend(0, callTimeout).overlaps(window)
	})
}

// checkRecord checks the operations and the status samples of a run. If isTolerated is set, no call may fail.
func (s *session) checkRecord(operations []*history.Operation, samples []statusSample, isTolerated bool) error {
	var healthErr error
	for _, operation := range operations {
		if operation.Failure == "" {
			continue
		}
		window := interval{operation.Start, operation.End}
		// A full cluster refuses saves, and may discard revisions that are within the retention.
		isFull := func(f fault) bool { return f.fillsCluster }
		isDiscarded := operation.Failure == "ENODATA" && s.wasInjected(window.extend(s.options.Retention, 0), isFull)
		operation.IsFailureExpected = isDiscarded || operation.Failure == "ENOSPC" && s.wasInjected(window, isFull)
		if !isDiscarded && !s.wasInjected(window, func(f fault) bool { return f.breaksMount }) {
			healthErr = cmp.Or(healthErr, checkFailureIsReported(operation, samples))
		}
	}
	adviceErr := s.adviceErr
	for _, sample := range samples {
		adviceErr = cmp.Or(adviceErr, checkAdvice(sample.status, s.options.MetaCount))
	}
	if !slices.ContainsFunc(samples, func(sample statusSample) bool { return sample.status != nil }) {
		healthErr = fmt.Errorf("none of %d runs of status gave an answer", len(samples))
	}
	result := history.Check(operations, 0)
	result.WriteText(s.options.Output)
	err := errors.Join(result.Err(), healthErr, adviceErr)
	if !isTolerated {
		return err
	}
	if len(result.FailureCounts) > 0 {
		return errors.Join(err, fmt.Errorf("calls failed under tolerated faults: %v", result.FailureCounts))
	}
	return errors.Join(err, s.checkStall(result.Slowest.LongestCall))
}
