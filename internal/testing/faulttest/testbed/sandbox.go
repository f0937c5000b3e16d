package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

const sandboxVariable = "VULCAN_FAULTTEST_SANDBOX"

// IsInSandbox reports whether RunInSandbox started this process or an ancestor.
func IsInSandbox() bool {
	return os.Getenv(sandboxVariable) != ""
}

// newSandboxCommand runs a command in new network, mount and process namespaces, and for
// users other than root in a new user namespace too. A shell is the init process: it never
// blocks on a mount, so it can always exit, and its exit ends every process inside.
func newSandboxCommand(arguments ...string) *exec.Cmd {
	flags := []string{"--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"}
	if os.Geteuid() != 0 {
		flags = append(flags, "--map-root-user")
	}
	const script = `PATH=$PATH:/usr/sbin:/sbin && mount -t tmpfs none /run && ip link set lo up &&
		echo 1 >/proc/sys/net/ipv4/ip_forward && "$@"; exit $?`
	command := exec.Command("unshare", append(append(flags, "sh", "-c", script, "sh"), arguments...)...)
	command.Env = append(os.Environ(), sandboxVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// CheckSandboxSupport returns an error if this user cannot create a sandbox.
func CheckSandboxSupport() error {
	if err := runCommand(newSandboxCommand("true")); err != nil {
		return fmt.Errorf("fault injection needs util-linux, iproute2, and root or unprivileged user namespaces: %w",
			err)
	}
	return nil
}

// RunInSandbox runs this program again, with the same arguments, in a sandbox, and returns
// its exit code.
func RunInSandbox() (exitCode int, err error) {
	executable, err := os.Executable()
	if err = errors.Join(err, CheckSandboxSupport()); err != nil {
		return 0, err
	}
	command := newSandboxCommand(append([]string{executable}, os.Args[1:]...)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	err = command.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode(), nil
	}
	return 0, err
}
