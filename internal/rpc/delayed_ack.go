package rpc

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// delayAcknowledgements lets the next message of a TLS handshake carry the ACK of the previous one. Linux otherwise
// acknowledges each of a connection's first segments immediately. It overrides the option when it receives a SYN-ACK,
// or when an ACK has waited for 40 ms in vain. Accepted connections inherit the option from their listener.
func delayAcknowledgements(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) { // A failure costs only the separate ACKs.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}
