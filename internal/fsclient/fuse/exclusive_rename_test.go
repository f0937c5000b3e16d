package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLastComponentIsTheDestination(t *testing.T) {
	parent, sourceParent := new(kernelNode), new(kernelNode)
	sourceParent.dentryKey.Store(&dentryKey{name: "queue"})
	parent.dentryKey.Store(&dentryKey{name: "done"})
	for paths, expected := range map[[2]string]bool{
		{"task.tmp", "task"}:               true,
		{"queue/task", "done/task/"}:       true,
		{"queue/task", "../done/task"}:     true,
		{"alias/task", "../done/task"}:     false,
		{"task", "task"}:                   false,
		{"done/task", "queue/task"}:        false,
		{"a/done/task", "b/done/task"}:     false,
		{"done/task/file", "queue/task"}:   false,
		{"file", "done/task/done/task"}:    false,
		{"done//task", "other/done2/task"}: false,
	} {
		require.Equal(t, expected,
			dentryKey{parent, "task"}.isDestination(dentryKey{sourceParent, "task"}, paths[0], paths[1]), "%q", paths)
	}
}
