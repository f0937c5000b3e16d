package systemcall

import (
	"cmp"
	"fmt"
	"regexp"

	"golang.org/x/sys/unix"
)

var (
	descriptorLinkPattern = regexp.MustCompile(`^/(?:dev|proc/self|proc/thread-self|proc/(\d+))/fd/(\d+)$`)
	standardStreamLinks   = map[string]string{
		"/dev/stdin": "/dev/fd/0", "/dev/stdout": "/dev/fd/1", "/dev/stderr": "/dev/fd/2",
	}
)

// OpensWritableDescriptor reports whether the call opens the link of a descriptor that is open
// for writing, such as /dev/stdout.
func (c Call) OpensWritableDescriptor() bool {
	match := descriptorLinkPattern.FindStringSubmatch(cmp.Or(standardStreamLinks[c.path], c.path))
	if match == nil {
		return false
	}
	// The mode of the link itself reflects the descriptor's access mode.
	var status unix.Stat_t
	link := fmt.Sprintf("/proc/%s/fd/%s", cmp.Or(match[1], fmt.Sprint(c.thread)), match[2])
	return unix.Lstat(link, &status) == nil && status.Mode&unix.S_IWUSR != 0
}
