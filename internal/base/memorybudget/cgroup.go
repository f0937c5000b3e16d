package memorybudget

import "github.com/KimMachineGun/automemlimit/memlimit"

// HasCgroupLimit reports whether the process's cgroup or one of its ancestors is known to limit memory.
func HasCgroupLimit() bool {
	_, err := memlimit.FromCgroup()
	return err == nil
}
