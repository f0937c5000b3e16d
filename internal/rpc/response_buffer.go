package rpc

import "context"

type responseBufferKey struct{}

// WithResponseBuffer returns a context for one bulk call. If the response's payload has at least len(buffer) bytes, the
// first of them go to buffer, and the call returns only the rest. After an error the connection may still be writing to
// buffer, so the caller must neither read nor reuse it.
func WithResponseBuffer(ctx context.Context, buffer []byte) context.Context {
	return context.WithValue(ctx, responseBufferKey{}, buffer)
}

// pendingCall waits for its response.
type pendingCall struct {
	// replies has a capacity of 1.
	replies chan frame
	buffer  []byte
}

func newPendingCall(ctx context.Context) pendingCall {
	buffer, _ := ctx.Value(responseBufferKey{}).([]byte)
	return pendingCall{replies: make(chan frame, 1), buffer: buffer}
}

// findResponseBuffer returns the buffer for the start of the payload that h announces, or nil.
func (c *clientConnection) findResponseBuffer(h header) []byte {
	if h.payloadBytes == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if buffer := c.mu.calls[h.callID].buffer; len(buffer) <= int(h.payloadBytes) {
		return buffer
	}
	return nil
}
