package faulttest

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

const (
	statusInterval = time.Second
	// maxStatusDelay is how long before or after a failed call status may report the cause.
	maxStatusDelay = 3 * time.Second
)

// destructiveAdvice matches an action after which a node's data is gone.
var destructiveAdvice = regexp.MustCompile(
	`node remove|--force|\b(empty|erase|wipe|reformat)\b|\b(delete|remove|replace) \w+ (disk|director)`)

// interval is a range of Unix nanoseconds, the unit of a history.
type interval struct{ start, end int64 }

func (i interval) overlaps(other interval) bool {
	return i.start <= other.end && other.start <= i.end
}

func (i interval) extend(before, after time.Duration) interval {
	return interval{i.start - int64(before), i.end + int64(after)}
}

// statusSample is one run of "vulcan status". status is nil if the cluster did not answer.
type statusSample struct {
	interval
	status *controlpb.Status
}

// startStatusMonitor samples the status until stop is called.
func (s *session) startStatusMonitor() (stop func() []statusSample) {
	ctx, cancel := context.WithCancel(s.ctx)
	result := make(chan []statusSample, 1)
	go func() {
		var samples []statusSample
		for testbed.Sleep(ctx, statusInterval) == nil {
			start := time.Now().UnixNano()
			status, _ := s.GetStatus(s.ctx) // The lack of an answer is a sample too.
			samples = append(samples, statusSample{interval{start, time.Now().UnixNano()}, status})
		}
		result <- samples
	}()
	return func() []statusSample {
		cancel()
		return <-result
	}
}

func isNamed(problem *controlpb.Problem, nodeName string) bool {
	return regexp.MustCompile(`\b` + nodeName + `\b`).MatchString(problem.Description)
}

// waitUntilStatusNames returns when each of nodes has been named by a problem or a warning whose
// description matches pattern.
func (s *session) waitUntilStatusNames(nodes []testbed.Node, pattern string) error {
	start, description, unnamed := time.Now(), regexp.MustCompile(pattern), slices.Clone(nodes)
	return testbed.WaitUntil(s.ctx, func() error {
		status, err := s.GetStatus(s.ctx)
		if err != nil {
			return err
		}
		for _, problem := range status.Problems {
			unnamed = slices.DeleteFunc(unnamed, func(node testbed.Node) bool {
				if !description.MatchString(problem.Description) || !isNamed(problem, node.Name) {
					return false
				}
				s.adviceErr = cmp.Or(s.adviceErr, checkAdvice(status, s.options.MetaCount))
				fmt.Fprintf(s.options.Output, "status names %s after %v: %s; advice: %s\n",
					node.Name, time.Since(start).Round(time.Millisecond), problem.Description, problem.Action)
				return true
			})
		}
		if len(unnamed) > 0 {
			return fmt.Errorf("no problem that matches %q names %s: %v", pattern, unnamed[0].Name, status.Problems)
		}
		return nil
	})
}

// checkAdvice fails if an operator who followed every action of status could destroy the last copy
// of a block, or a majority of a metadata group. It does not trust the cluster's own claim that a
// failed node's blocks are elsewhere. initialMetaCount determines the replica count, which later nodes do not change.
func checkAdvice(status *controlpb.Status, initialMetaCount int) error {
	var actions []string
	countDestroyedDomains := func(nodes []*controlpb.NodeStatus) int {
		domains := map[string]bool{}
		for _, node := range nodes {
			for _, problem := range status.Problems {
				wasDrained := node.State == controlpb.NodeState_NODE_STATE_DRAINING && node.IsDrained
				if !wasDrained && destructiveAdvice.MatchString(problem.Action) && isNamed(problem, node.Name) {
					domains[node.FailureDomain] = true
					actions = append(actions, node.Name+": "+problem.Action)
				}
			}
		}
		return len(domains)
	}
	if countDestroyedDomains(status.GetStorageNodes()) >= placement.CopyCount ||
		countDestroyedDomains(status.GetMetadataNodes()) > getMinoritySize(initialMetaCount) {
		return fmt.Errorf("status advises destroying what can be the last copy: %s", strings.Join(actions, "; "))
	}
	return nil
}

// checkFailureIsReported fails if status was healthy throughout a failed operation.
func checkFailureIsReported(operation *history.Operation, samples []statusSample) error {
	window := interval{operation.Start, operation.End}.extend(maxStatusDelay, maxStatusDelay)
	if slices.ContainsFunc(samples, func(sample statusSample) bool {
		return sample.overlaps(window) && (sample.status == nil || sample.status.CountErrors() > 0)
	}) {
		return nil
	}
	return fmt.Errorf("status was healthy while a call failed: %v %v", operation.Object, operation)
}
