package procfs

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// From Linux 6.6 the netlink process connector reports forks to any user, but only in the initial namespaces. It queues
// each event before the child starts.

const (
	// connectorProcessID is CN_IDX_PROC and CN_VAL_PROC.
	connectorProcessID = 1
	// connectorListen is PROC_CN_MCAST_LISTEN, and connectorForkEvent is PROC_EVENT_FORK.
	connectorListen, connectorForkEvent = 1, 1
	// connectorBufferBytes is limited by net.core.rmem_max.
	connectorBufferBytes = 8 << 20
)

// connectorHeader is struct nlmsghdr and struct cn_msg.
type connectorHeader struct {
	Netlink                                 unix.NlMsghdr
	Index, Value, Sequence, Acknowledgement uint32
	Length, Flags                           uint16
}

// connectorEvent is a message with struct proc_event. Its ids are those of a fork.
type connectorEvent struct {
	Header                                                 connectorHeader
	Kind, CPU                                              uint32
	MonotonicTimeNs                                        int64
	ParentThread, ParentProcess, ChildThread, ChildProcess ThreadID
}

// forkConnector is a subscribed socket.
type forkConnector int

func openForkConnector() (_ forkConnector, err error) {
	descriptor, err := unix.Socket(
		unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_CONNECTOR)
	if err == nil {
		if err = forkConnector(descriptor).subscribeToEvents(); err != nil {
			unix.Close(descriptor)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("subscribe to the process connector: %w", err)
	}
	return forkConnector(descriptor), nil
}

func (c forkConnector) subscribeToEvents() error {
	request := struct {
		Header    connectorHeader
		Operation uint32
	}{connectorHeader{Index: connectorProcessID, Value: connectorProcessID, Length: 4}, connectorListen}
	request.Header.Netlink = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.NLMSG_DONE}
	encoded, _ := binary.Append(nil, binary.NativeEndian, request) // Its fields have fixed sizes.
	if err := cmp.Or(
		unix.SetsockoptInt(int(c), unix.SOL_SOCKET, unix.SO_RCVBUF, connectorBufferBytes),
		unix.Bind(int(c), &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: connectorProcessID}),
		unix.Sendto(int(c), encoded, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}),
	); err != nil {
		return err
	}
	// In another namespace the kernel ignores the request, or sends ids that mean other processes here.
	for name, initialID := range map[string]string{"pid": "pid:[4026531836]", "user": "user:[4026531837]"} {
		if id, _ := os.Readlink("/proc/self/ns/" + name); id != initialID {
			return fmt.Errorf("the %s namespace is %q, not the initial one", name, id)
		}
	}
	return nil
}

func (c forkConnector) getDescriptor() int { return int(c) }

// readEvents implements forkSource. One queue has all events, so no fork precedes that of its parent.
func (c forkConnector) readEvents(int64) (events []forkEvent, completeTimeNs int64) {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // It fails only for an unknown clock.
	suspendedNs := readBootTimeNs() - now.Nano()
	completeTimeNs = math.MaxInt64
	var message [128]byte
	for {
		length, err := unix.Read(int(c), message[:])
		if errors.Is(err, unix.ENOBUFS) { // The queue has overflowed.
			completeTimeNs = 0
			continue
		}
		if err != nil {
			return events, completeTimeNs
		}
		var event connectorEvent
		_, err = binary.Decode(message[:length], binary.NativeEndian, &event)
		if err == nil && event.Kind == connectorForkEvent && event.ChildThread == event.ChildProcess {
			bootTimeNs := event.MonotonicTimeNs + suspendedNs
			events = append(events, forkEvent{event.ParentProcess, event.ChildProcess, bootTimeNs})
		}
	}
}
