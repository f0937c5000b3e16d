package rpc

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// MethodID identifies a method on the wire.
type MethodID uint16

// Message is a protobuf message with vtprotobuf's generated methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(buffer []byte) error
}

// messagePointer makes the compiler check that *T is a Message.
type messagePointer[T any] interface {
	*T
	Message
}

// lane selects the connections that a method uses.
type lane uint8

const (
	laneSmall lane = iota
	laneBulk
	laneOneWay
)

// descriptor is the part of a method that does not depend on its types.
type descriptor struct {
	id      MethodID
	name    string
	lane    lane
	callers pki.Role
	servers pki.Role
	// isUntagged is true if the handler checks the caller's cluster itself.
	isUntagged bool
	// isLimited is set by WithAdmissionLimit.
	isLimited bool
	work      Work
	// These are set by WithResponseBytes.
	getResponseBytes    func(request Message) int
	decodeResponseBytes func(request []byte) int
	// isDirect is set by WithoutTunnel.
	isDirect bool
	// sharesBulkConnection is set by SharingBulkConnection.
	sharesBulkConnection bool
}

func (d *descriptor) makeHeader(kind frameKind, pool *Pool) header {
	h := header{kind: kind, method: d.id}
	if !d.isUntagged {
		h.clusterTag = pool.endpoint.clusterTag.Load()
	}
	return h
}

func newDescriptor(id MethodID, name string, lane lane, callers pki.Role) descriptor {
	return descriptor{id: id, name: name, lane: lane, callers: callers, servers: pki.RoleMeta | pki.RoleStorage}
}

// Method is a call with a small request and response. Handlers run
// concurrently, so calls are not ordered.
type Method[Request, Response any] struct {
	descriptor
}

// NewMethod defines a method that the roles in callers may call.
func NewMethod[Request, Response any, _ messagePointer[Request], _ messagePointer[Response]](
	id MethodID, name string, callers pki.Role,
) *Method[Request, Response] {
	return &Method[Request, Response]{newDescriptor(id, name, laneSmall, callers)}
}

// Call calls the method on the server at address. The deadline and the
// cancellation of ctx reach the handler.
func (m *Method[Request, Response]) Call(
	ctx context.Context, pool *Pool, address string, request *Request,
) (*Response, error) {
	response, _, err := callMethod[Response](ctx, pool, address, &m.descriptor, any(request).(Message), nil)
	return response, err
}

// Handle registers the method's handler.
func (m *Method[Request, Response]) Handle(server *Server, handler func(context.Context, *Request) (*Response, error)) {
	registerHandler(server, &m.descriptor,
		func(ctx context.Context, request *Request, _ []byte) (*Response, []byte, error) {
			response, err := handler(ctx, request)
			return response, nil, err
		})
}

// BulkMethod is a call whose request and response each carry a payload of raw
// bytes beside the message.
type BulkMethod[Request, Response any] struct {
	descriptor
}

// NewBulkMethod defines a bulk method that the roles in callers may call.
func NewBulkMethod[Request, Response any, _ messagePointer[Request], _ messagePointer[Response]](
	id MethodID, name string, callers pki.Role,
) *BulkMethod[Request, Response] {
	return &BulkMethod[Request, Response]{newDescriptor(id, name, laneBulk, callers)}
}

// ServedBy sets the roles that a caller accepts as the method's server. The
// default is metadata and storage nodes.
func (m *BulkMethod[Request, Response]) ServedBy(servers pki.Role) *BulkMethod[Request, Response] {
	m.servers = servers
	return m
}

// WithoutTunnel makes calls of the method use the direct path even if it is broken.
func (m *BulkMethod[Request, Response]) WithoutTunnel() *BulkMethod[Request, Response] {
	m.isDirect = true
	return m
}

// ServedBy is like BulkMethod.ServedBy.
func (m *Method[Request, Response]) ServedBy(servers pki.Role) *Method[Request, Response] {
	m.servers = servers
	return m
}

// CheckingClusterItself lets callers from another cluster reach the method's handler,
// which must refuse them.
func (m *Method[Request, Response]) CheckingClusterItself() *Method[Request, Response] {
	m.isUntagged = true
	return m
}

// CopyWithClusterCheck returns a copy of the method without the effect of CheckingClusterItself on its calls.
func (m *Method[Request, Response]) CopyWithClusterCheck() *Method[Request, Response] {
	checked := *m
	checked.isUntagged = false
	return &checked
}

// WithAdmissionLimit makes calls of the method wait while the server is saturated, unless a metadata
// node makes them. It must not be used for a long poll, nor for a call on which others depend.
func (m *Method[Request, Response]) WithAdmissionLimit() *Method[Request, Response] {
	m.isLimited = true
	return m
}

// WithWork sets the kind of a limited method. The default is WorkRead.
func (m *Method[Request, Response]) WithWork(work Work) *Method[Request, Response] {
	m.work = work
	return m
}

// IsLimited reports whether WithAdmissionLimit was called.
func (m *Method[Request, Response]) IsLimited() bool { return m.isLimited }

// WithAdmissionLimit is like Method.WithAdmissionLimit. The calls of storage nodes do not wait.
func (m *BulkMethod[Request, Response]) WithAdmissionLimit() *BulkMethod[Request, Response] {
	m.isLimited = true
	return m
}

// WithResponseBytes gives a limited method the function that predicts the payload of a response.
func (m *BulkMethod[Request, Response]) WithResponseBytes(predict func(*Request) int) *BulkMethod[Request, Response] {
	m.getResponseBytes = func(request Message) int { return predict(any(request).(*Request)) }
	m.decodeResponseBytes = func(encoded []byte) int {
		request := new(Request)
		_ = any(request).(Message).UnmarshalVT(encoded) // The handler's decoding reports an error.
		return predict(request)
	}
	return m
}

// Call is like Method.Call. It does not reference payload after it returns,
// and the caller owns the returned bufpool buffer.
func (m *BulkMethod[Request, Response]) Call(
	ctx context.Context, pool *Pool, address string, request *Request, payload []byte,
) (*Response, []byte, error) {
	return callMethod[Response](ctx, pool, address, &m.descriptor, any(request).(Message), payload)
}

// Handle registers the method's handler. The request's payload is valid until
// the handler returns. The server passes the returned payload to bufpool.Put.
func (m *BulkMethod[Request, Response]) Handle(
	server *Server, handler func(ctx context.Context, request *Request, payload []byte) (*Response, []byte, error),
) {
	registerHandler(server, &m.descriptor, handler)
}

// OneWayMethod is a message without a response. Messages to one address arrive
// in the order sent, but any of them may be lost, and those sent before a
// change of connection may arrive after later ones.
type OneWayMethod[Request any] struct {
	descriptor
}

// NewOneWayMethod defines a message that the roles in callers may send.
func NewOneWayMethod[Request any, _ messagePointer[Request]](
	id MethodID, name string, callers pki.Role,
) *OneWayMethod[Request] {
	return &OneWayMethod[Request]{newDescriptor(id, name, laneOneWay, callers)}
}

// Send queues request for the server at address. It waits only to connect and
// for space in the send queue. With a ctx that has ended, it succeeds if it need
// not wait.
func (m *OneWayMethod[Request]) Send(ctx context.Context, pool *Pool, address string, request *Request) error {
	err := pool.sendMessage(ctx, address, &m.descriptor, any(request).(Message))
	return describeFailure(err, &m.descriptor, address)
}

// Handle registers the message's handler. It runs on the connection's reader,
// so later messages from the same sender wait for it.
func (m *OneWayMethod[Request]) Handle(server *Server, handler func(context.Context, *Request)) {
	registerHandler(server, &m.descriptor,
		func(ctx context.Context, request *Request, _ []byte) (*Request, []byte, error) {
			handler(ctx, request)
			return nil, nil, nil
		})
}

func callMethod[Response any](
	ctx context.Context, pool *Pool, address string, method *descriptor, request Message, payload []byte,
) (*Response, []byte, error) {
	h, user := method.makeHeader(frameRequest, pool), fairqueue.NoUser
	if method.isLimited {
		user = pool.GetUser(ctx)
		h.callID = uint64(user) << callIDUserShift
	}
	t := method.describeTransfer(user, request, payload)
	connection, err := pool.acquireConnection(ctx, address, method, t)
	if err != nil {
		return nil, nil, describeFailure(err, method, address)
	}
	reply, err := connection.call(ctx, h, method.isLimited, request, payload)
	connection.endTransfer(t)
	connection.release()
	if err != nil {
		return nil, nil, describeFailure(err, method, address)
	}
	responsePayload := reply.payload
	reply.payload = nil
	defer reply.release()

	if reply.kind == frameError {
		return nil, nil, decodeError(reply.message)
	}
	response := new(Response)
	if err := any(response).(Message).UnmarshalVT(reply.message); err != nil {
		return nil, nil, fserr.New(fserr.Internal, "decode the response to %s from %s: %v", method.name, address, err)
	}
	return response, responsePayload, nil
}

// decodeError returns the error in the message of a frameError.
func decodeError(message []byte) error {
	remoteError := new(fserr.Error)
	if err := (*errorMessage)(remoteError).UnmarshalVT(message); err != nil {
		return err
	}
	return remoteError
}

func registerHandler[Request, Response any](
	server *Server, method *descriptor, handle func(context.Context, *Request, []byte) (*Response, []byte, error),
) {
	serve := func(ctx context.Context, caller *pki.CertificateInfo, received *frame) (Message, []byte, error) {
		typedRequest := new(Request)
		request := any(typedRequest).(Message)
		if err := request.UnmarshalVT(received.message); err != nil {
			return nil, nil, fserr.New(fserr.Invalid, "decode the request of %s: %v", method.name, err)
		}
		if err := server.checkScope(ctx, caller, method, request); err != nil {
			server.auditCall(caller, method, request, nil, err)
			return nil, nil, err
		}
		typedResponse, payload, err := handle(ctx, typedRequest, received.payload)
		response := any(typedResponse).(Message)
		if observe := server.observer.Load(); observe != nil {
			(*observe)(ObservedCall{
				caller.Principal, received.getUser(), request, len(received.payload) + len(payload), received.waitTime,
			})
		}
		server.auditCall(caller, method, request, response, err)
		if caller.Scope != nil && err == nil {
			response, err = (*server.scopeGuard.Load()).FilterResponse(ctx, caller.Principal, response)
		}
		return response, payload, err
	}
	server.register(&handler{descriptor: method, serve: serve})
}
