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
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// A process writes its own lock record, and then lists the others. Of two that conflict, at least one
// sees the other. Pushes share the target, so the lock of a killed push delays only pruning.
const (
	lockPrefix          = "lock-"
	sharedLockPrefix    = lockPrefix + "push-"
	exclusiveLockPrefix = lockPrefix + "prune-"
	unlockTimeout       = 10 * time.Second
	// pendingDeletionPrefix and a Unix time in milliseconds name an empty record. Until that time, the target may
	// execute a request of a deletion that has released its lock.
	pendingDeletionPrefix = "pending-deletion-"
	// reserveName is a record of reserveBytes. A deletion removes it if the target has no space for its lock.
	reserveName  = "reserve"
	reserveBytes = 256 << 10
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

// lockedTarget is a target at which this process holds the lock called lockName.
type lockedTarget struct {
	Target
	lockName string
}

// ListRecords rejects a listing without the lock, because that may lack any other record too.
func (t lockedTarget) ListRecords(ctx context.Context) ([]string, error) {
	names, err := t.Target.ListRecords(ctx)
	if err == nil && !slices.Contains(names, t.lockName) {
		return nil, fmt.Errorf("the target's listing of %d records lacks this command's lock %s: the listing is "+
			"incomplete, or 'vulcan mirror unlock' has removed the lock", len(names), t.lockName)
	}
	return names, err
}

// runLocked calls run while it holds a lock with prefix.
func runLocked(ctx context.Context, target Target, prefix string, run func(locked Target) error) (err error) {
	self, err := describeOwnProcess()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(self)
	if err != nil {
		return err
	}
	locked := lockedTarget{target, prefix + rand.Text()}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unlockTimeout)
		defer cancel()
		err = cmp.Or(err, releaseLock(ctx, target, locked.lockName, target.GetDeletionDeadline()))
	}()
	err = target.PutRecord(ctx, locked.lockName, encoded)
	// Each kind of target has its own error for lack of space.
	if err != nil && prefix == exclusiveLockPrefix && target.DeleteRecord(ctx, reserveName) == nil {
		err = target.PutRecord(ctx, locked.lockName, encoded)
	}
	if err != nil {
		return err
	}
	names, err := listRecords(ctx, locked, lockPrefix)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name == locked.lockName {
			continue
		}
		isShared := prefix == sharedLockPrefix && strings.HasPrefix(name, sharedLockPrefix)
		if err := removeEndedLock(ctx, target, name, self); err != nil && !isShared {
			return err
		}
	}
	return run(locked)
}

// createReserve precedes the blocks of a push, which can fill the target.
func createReserve(ctx context.Context, target Target) error {
	if names, err := listRecords(ctx, target, reserveName); err != nil || len(names) > 0 {
		return err
	}
	return target.PutRecord(ctx, reserveName, make([]byte, reserveBytes))
}

// releaseLock deletes a lock whose holder's deletions can take effect until deletionDeadline.
func releaseLock(ctx context.Context, target Target, name string, deletionDeadline time.Time) error {
	if strings.HasPrefix(name, exclusiveLockPrefix) && deletionDeadline.After(time.Now()) {
		record := pendingDeletionPrefix + strconv.FormatInt(deletionDeadline.UnixMilli(), 10)
		if err := target.PutRecord(ctx, record, nil); err != nil {
			return err
		}
	}
	return target.DeleteRecord(ctx, name)
}

// waitForPendingDeletions returns when no request of an ended deletion can remove what the caller stores.
// The caller holds a lock. reportWait may be nil.
func waitForPendingDeletions(ctx context.Context, target Target, reportWait func(deadline time.Time)) error {
	names, err := listRecords(ctx, target, pendingDeletionPrefix)
	for _, name := range slices.Backward(names) {
		milliseconds, err := strconv.ParseInt(strings.TrimPrefix(name, pendingDeletionPrefix), 10, 64)
		if err != nil {
			return fmt.Errorf("the target's record %s has no deadline: %w", name, err)
		}
		if delay := min(time.Until(time.UnixMilli(milliseconds)), target.GetRequestLifetime()); delay > 0 {
			if reportWait != nil {
				reportWait(time.Now().Add(delay))
			}
			ctxtime.Sleep(ctx, delay)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := target.DeleteRecord(ctx, name); err != nil {
			return err
		}
	}
	return err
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
		return releaseLock(ctx, target, name, time.Now().Add(target.GetRequestLifetime()))
	}
	return fmt.Errorf("%w by process %d on %s since %s; %s",
		ErrLocked, holder.ProcessID, holder.Host, holder.Time.Format(time.RFC3339), remedy)
}

// RemoveLocks deletes all locks. Their holders must have ended.
func RemoveLocks(ctx context.Context, target Target) (lockCount int, _ error) {
	names, err := listRecords(ctx, target, lockPrefix)
	for _, name := range names {
		err = cmp.Or(err, releaseLock(ctx, target, name, time.Now().Add(target.GetRequestLifetime())))
	}
	return len(names), err
}
