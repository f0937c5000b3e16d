package mirror

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"time"
)

// A process writes its own lock record, and then lists the others. Of two that conflict, at least one
// sees the other. Pushes share the target, so the lock of a killed push delays only pruning.
const (
	lockPrefix          = "lock-"
	sharedLockPrefix    = lockPrefix + "push-"
	exclusiveLockPrefix = lockPrefix + "prune-"
	unlockTimeout       = 10 * time.Second
)

// ErrLocked means that another process uses the target.
var ErrLocked = errors.New("the target is locked")

// lockHolder is the content of a lock record.
type lockHolder struct {
	Host string `json:"host"`
	// ProcessScope identifies the boot and the PID namespace in which ProcessID is valid.
	ProcessScope string    `json:"process_scope"`
	ProcessID    int       `json:"process_id"`
	Time         time.Time `json:"time"`
}

func describeOwnProcess() (lockHolder, error) {
	host, hostErr := os.Hostname()
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/pid")
	return lockHolder{host, string(bootID) + namespace, os.Getpid(), time.Now()}, cmp.Or(hostErr, bootErr, namespaceErr)
}

// runLocked calls run while it holds a lock with prefix.
func runLocked(ctx context.Context, target Target, prefix string, run func() error) (err error) {
	self, err := describeOwnProcess()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(self)
	if err != nil {
		return err
	}
	ownName := prefix + rand.Text()
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unlockTimeout)
		defer cancel()
		err = cmp.Or(err, target.DeleteRecord(ctx, ownName))
	}()
	if err := target.PutRecord(ctx, ownName, encoded); err != nil {
		return err
	}
	names, err := listRecords(ctx, target, lockPrefix)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == ownName {
			continue
		}
		isShared := prefix == sharedLockPrefix && strings.HasPrefix(name, sharedLockPrefix)
		if err := removeEndedLock(ctx, target, name, self); err != nil && !isShared {
			return err
		}
	}
	return run()
}

// removeEndedLock fails with ErrLocked unless the holder of the lock called name has certainly ended.
func removeEndedLock(ctx context.Context, target Target, name string, self lockHolder) error {
	var holder lockHolder
	encoded, err := target.GetRecord(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(encoded, &holder)
	}
	const remedy = "if that process has ended, run 'vulcan mirror unlock'"
	if err != nil {
		return fmt.Errorf("%w by an unknown process (%w); %s", ErrLocked, err, remedy)
	}
	if holder.ProcessScope == self.ProcessScope && errors.Is(syscall.Kill(holder.ProcessID, 0), syscall.ESRCH) {
		return target.DeleteRecord(ctx, name)
	}
	return fmt.Errorf("%w by process %d on %s since %s; %s",
		ErrLocked, holder.ProcessID, holder.Host, holder.Time.Format(time.RFC3339), remedy)
}

// RemoveLocks deletes all locks. Their holders must have ended.
func RemoveLocks(ctx context.Context, target Target) (lockCount int, _ error) {
	names, err := listRecords(ctx, target, lockPrefix)
	for _, name := range names {
		err = cmp.Or(err, target.DeleteRecord(ctx, name))
	}
	return len(names), err
}
