package bench

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

// jobUser is the account as which a worker calls the file system. A nil *jobUser is that of the process.
type jobUser struct {
	uid, gid int
	groups   []int
}

// findJobUser returns the account with the given name, or nil for "".
func findJobUser(name string) (*jobUser, error) {
	if name == "" {
		return nil, nil
	}
	account, err := user.Lookup(name)
	if err != nil {
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, fmt.Errorf("user=%q requires a start as root, but the user id is %d", name, os.Geteuid())
	}
	groupIDs, err := account.GroupIds()
	if err != nil {
		return nil, fmt.Errorf("list the groups of user=%q: %w", name, err)
	}
	var numbers []int
	for _, id := range append([]string{account.Uid, account.Gid}, groupIDs...) {
		number, err := strconv.Atoi(id)
		if err != nil {
			return nil, fmt.Errorf("parse an id of user=%q: %w", name, err)
		}
		numbers = append(numbers, number)
	}
	return &jobUser{numbers[0], numbers[1], numbers[2:]}, nil
}

// makeDirectory creates a directory that the user owns.
func (u *jobUser) makeDirectory(path string) error {
	if err := os.Mkdir(path, 0o755); err != nil || u == nil {
		return err
	}
	return os.Chown(path, u.uid, u.gid)
}

// runAsUser gives all threads of the process the user's credentials while run runs.
func (u *jobUser) runAsUser(run func() error) (err error) {
	if u == nil {
		return run()
	}
	groups, err := syscall.Getgroups()
	if err != nil {
		return os.NewSyscallError("getgroups", err)
	}
	uid, gid := os.Getuid(), os.Getgid()
	// The saved user id stays 0, which permits the return.
	defer func() {
		err = errors.Join(err, syscall.Setresuid(uid, 0, 0), syscall.Setgid(gid), syscall.Setgroups(groups))
	}()
	err = errors.Join(syscall.Setgroups(u.groups), syscall.Setgid(u.gid), syscall.Setresuid(u.uid, u.uid, 0))
	if err != nil {
		return fmt.Errorf("change to user id %d: %w", u.uid, err)
	}
	return run()
}
