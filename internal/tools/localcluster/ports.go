package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// Loopback ports lie below Linux's ephemeral range, so that no outgoing
	// connection takes the port of a node while it is down.
	minLoopbackPort = 10000
	maxLoopbackPort = 32767
	// firstRemotePort is the port of the first node on any other host.
	firstRemotePort = 7400
)

// reservePort returns a free port of the loopback host, and for another host
// the first port that no node has.
func reservePort(host string, takenAddresses map[string]bool) (string, error) {
	for attempt := range maxNodeCount {
		port := firstRemotePort + attempt
		if host == LoopbackHost {
			port = minLoopbackPort + rand.IntN(maxLoopbackPort-minLoopbackPort+1)
		}
		address := net.JoinHostPort(host, strconv.Itoa(port))
		if !takenAddresses[address] && (host != LoopbackHost || claimPort(address)) {
			takenAddresses[address] = true
			return strconv.Itoa(port), nil
		}
	}
	return "", fmt.Errorf("no free port on host %s", host)
}

// claimPort reports whether address is free, and keeps other clusters from
// choosing it while this process lives: its node binds it only later. The claim
// is an abstract Unix socket, which is never closed.
func claimPort(address string) bool {
	listener, err := net.Listen("tcp", address)
	if err != nil || listener.Close() != nil {
		return false
	}
	claim, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	if unix.Bind(claim, &unix.SockaddrUnix{Name: "@vulcan-port-" + address}) != nil {
		unix.Close(claim)
		return false
	}
	return true
}
