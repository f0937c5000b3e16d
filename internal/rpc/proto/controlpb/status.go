package controlpb

// CountErrors returns the number of problems that are not warnings. It is 0 if
// the cluster is healthy and fully replicated.
func (x *Status) CountErrors() int {
	count := 0
	for _, problem := range x.Problems {
		if !problem.IsWarning {
			count++
		}
	}
	return count
}

// CountUp returns the number of nodes that are up.
func CountUp(nodes []*NodeStatus) int {
	count := 0
	for _, node := range nodes {
		if node.IsUp {
			count++
		}
	}
	return count
}
