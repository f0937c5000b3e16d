package rpc

import "context"

// pingMethod is never served. The reader of a server's connection refuses it without starting a handler.
var pingMethod = newDescriptor(0, "rpc.Ping", laneBulk, 0)

// PingBulk returns once the server at address has responded on the connection that a bulk call would use.
// The handshake of a new connection is such a response.
func (p *Pool) PingBulk(ctx context.Context, address string) (err error) {
	connection := p.chooseConnection(p.getRoute(address, laneBulk))
	defer connection.release()
	if connection.isEstablished() {
		var refusal frame
		refusal, err = connection.call(ctx, pingMethod.makeHeader(frameRequest, p), false, nil, nil)
		refusal.release()
	} else {
		err = connection.waitUntilDialed(ctx)
	}
	return describeFailure(err, &pingMethod, address)
}
