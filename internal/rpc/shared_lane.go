package rpc

// SharingBulkConnection lets a call of the method use an established bulk connection without large transfers, if
// it would otherwise need a handshake. A server does not know the lane of a connection.
func (m *Method[Request, Response]) SharingBulkConnection() *Method[Request, Response] {
	m.sharesBulkConnection = true
	return m
}

// chooseLane returns the lane for a call of method to address.
func (p *Pool) chooseLane(address string, method *descriptor) lane {
	if !method.sharesBulkConnection {
		return method.lane
	}
	if own := p.getFirstConnection(p.getRoute(address, method.lane)); own != nil && own.isEstablished() {
		return method.lane
	}
	bulk := p.getFirstConnection(p.getRoute(address, laneBulk))
	if bulk != nil && bulk.isEstablished() && bulk.largeTransferCount.Load() == 0 {
		return laneBulk
	}
	return method.lane
}
