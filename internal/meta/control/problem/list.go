// Package problem builds the problems that 'vulcan status' reports, each with its remedy.
package problem

import (
	"fmt"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// MaxListedNames bounds the nodes or groups that one problem names.
const MaxListedNames = 8

// List collects problems in the order in which they are shown.
type List []*controlpb.Problem

// AddError adds a problem that makes the cluster unhealthy.
func (p *List) AddError(description, action string) {
	*p = append(*p, &controlpb.Problem{Description: description, Action: action})
}

// AddWarning adds a problem that leaves the cluster healthy.
func (p *List) AddWarning(description, action string) {
	*p = append(*p, &controlpb.Problem{Description: description, Action: action, IsWarning: true})
}

// ReportNames calls add with a description that lists names, unless it is empty.
func ReportNames(add func(description, action string), subject string, names []string, action string) {
	if len(names) == 0 {
		return
	}
	description := subject + ": " + strings.Join(names[:min(len(names), MaxListedNames)], ", ")
	if len(names) > MaxListedNames {
		description += fmt.Sprintf(" and %d more", len(names)-MaxListedNames)
	}
	add(description, action)
}

// CheckDrains adds the nodes that are draining or drained.
func (p *List) CheckDrains(nodes []*controlpb.NodeStatus) {
	var draining, drained []string
	for _, node := range nodes {
		if node.State == controlpb.NodeState_NODE_STATE_DRAINING && node.IsDrained {
			drained = append(drained, node.Name)
		} else if node.State == controlpb.NodeState_NODE_STATE_DRAINING {
			draining = append(draining, node.Name)
		}
	}
	ReportNames(p.AddWarning, "nodes are draining", draining, "wait")
	ReportNames(p.AddWarning, "nodes are drained", drained, "run 'vulcan node remove' and stop them")
}
