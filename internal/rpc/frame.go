package rpc

import (
	"encoding/binary"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

const (
	// MaxMessageBytes limits an encoded request or response.
	MaxMessageBytes = 8 << 20
	// MaxPayloadBytes limits the payload of a bulk request or response.
	MaxPayloadBytes = 8 << 20

	headerBytes = 40
)

type frameKind uint16

const (
	frameRequest frameKind = iota + 1
	frameResponse
	frameError
	frameCancel
	frameOneWay
	// These are described in payload_turn.go.
	frameTurnRequest
	frameTurn
)

// header precedes a frame's message, which precedes its payload.
// Integers are little-endian:
//
//	0      2        4              8              12         16        24      32           40
//	| kind | method | messageBytes | payloadBytes | timeout  | callID  | clock | clusterTag |
type header struct {
	kind         frameKind
	method       MethodID
	messageBytes uint32
	payloadBytes uint32
	// timeoutMilliseconds is the time left to a request's deadline, or 0 for none.
	timeoutMilliseconds uint32
	// callID has a counter in its low half, and the user of a limited call in its high half.
	callID uint64
	clock  int64
	// clusterTag is that of a request's sender, or 0 if the request is valid in any cluster.
	clusterTag uint64
}

const callIDUserShift = 32

func (h *header) getUser() fairqueue.User { return fairqueue.User(h.callID >> callIDUserShift) }

func (h *header) encode(buffer []byte) {
	binary.LittleEndian.PutUint16(buffer[0:], uint16(h.kind))
	binary.LittleEndian.PutUint16(buffer[2:], uint16(h.method))
	binary.LittleEndian.PutUint32(buffer[4:], h.messageBytes)
	binary.LittleEndian.PutUint32(buffer[8:], h.payloadBytes)
	binary.LittleEndian.PutUint32(buffer[12:], h.timeoutMilliseconds)
	binary.LittleEndian.PutUint64(buffer[16:], h.callID)
	binary.LittleEndian.PutUint64(buffer[24:], uint64(h.clock))
	binary.LittleEndian.PutUint64(buffer[32:], h.clusterTag)
}

func decodeHeader(buffer *[headerBytes]byte) (header, error) {
	h := header{
		kind:                frameKind(binary.LittleEndian.Uint16(buffer[0:])),
		method:              MethodID(binary.LittleEndian.Uint16(buffer[2:])),
		messageBytes:        binary.LittleEndian.Uint32(buffer[4:]),
		payloadBytes:        binary.LittleEndian.Uint32(buffer[8:]),
		timeoutMilliseconds: binary.LittleEndian.Uint32(buffer[12:]),
		callID:              binary.LittleEndian.Uint64(buffer[16:]),
		clock:               int64(binary.LittleEndian.Uint64(buffer[24:])),
		clusterTag:          binary.LittleEndian.Uint64(buffer[32:]),
	}
	if h.kind < frameRequest || h.kind > frameTurn {
		return header{}, fserr.New(fserr.Invalid, "unknown frame kind %d", h.kind)
	}
	return h, checkFrameSize(int(h.messageBytes), int(h.payloadBytes))
}

func checkFrameSize(messageBytes, payloadBytes int) error {
	if messageBytes > MaxMessageBytes {
		return fserr.New(fserr.Invalid, "message of %d bytes exceeds the limit of %d", messageBytes, MaxMessageBytes)
	}
	if payloadBytes > MaxPayloadBytes {
		return fserr.New(fserr.Invalid, "payload of %d bytes exceeds the limit of %d", payloadBytes, MaxPayloadBytes)
	}
	return nil
}

// errorMessage is the message of a frameError:
//
//	0      1       3               5
//	| kind | errno | redirectBytes | redirect | text |
type errorMessage fserr.Error

const errorPrefixBytes = 5

func (m *errorMessage) SizeVT() int {
	return errorPrefixBytes + len(m.Redirect) + len(m.Message)
}

func (m *errorMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	buffer[0] = byte(m.Kind)
	binary.LittleEndian.PutUint16(buffer[1:], uint16(m.Errno))
	binary.LittleEndian.PutUint16(buffer[3:], uint16(len(m.Redirect)))
	copy(buffer[errorPrefixBytes:], m.Redirect)
	copy(buffer[errorPrefixBytes+len(m.Redirect):], m.Message)
	return m.SizeVT(), nil
}

func (m *errorMessage) UnmarshalVT(buffer []byte) error {
	if len(buffer) < errorPrefixBytes {
		return fserr.New(fserr.Invalid, "error frame of %d bytes is truncated", len(buffer))
	}
	redirectEnd := errorPrefixBytes + int(binary.LittleEndian.Uint16(buffer[3:]))
	if len(buffer) < redirectEnd {
		return fserr.New(fserr.Invalid, "error frame of %d bytes ends inside its redirect address", len(buffer))
	}
	m.Kind = fserr.Kind(buffer[0])
	m.Errno = syscall.Errno(binary.LittleEndian.Uint16(buffer[1:]))
	m.Redirect = string(buffer[errorPrefixBytes:redirectEnd])
	m.Message = string(buffer[redirectEnd:])
	return nil
}
