package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// servePeers accepts connections of other mounts until ctx ends. While another process has mount.peer_address,
// the mounts that are sent there fail to fetch the block, and ask for another source.
func (p *process) servePeers(ctx context.Context) (net.Addr, error) {
	p.registerServices()
	listener, err := listenForPeers(p.file)
	if errors.Is(err, syscall.EADDRINUSE) && p.file.Mount.PeerAddress != "" {
		p.logger.Warn("mount.peer_address is in use, so no blocks are served until it is free", "error", err)
		go serveWhenFree(ctx, p.file.Mount.PeerAddress, p.endpoint.Server.Serve)
		return net.ResolveTCPAddr("tcp", p.file.Mount.PeerAddress)
	}
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go p.endpoint.Server.Serve(listener)
	return listener.Addr(), nil
}

// listenForPeers binds the address at which a mount serves hot blocks to other
// mounts. The default is a free port on the interface toward the metadata nodes.
func listenForPeers(file *config.File) (net.Listener, error) {
	if file.Mount.PeerAddress != "" {
		return net.Listen("tcp", file.Mount.PeerAddress)
	}
	var err error
	for _, metaAddress := range file.MetaAddresses {
		var route net.Conn
		// Dialing UDP selects a route and sends nothing.
		if route, err = rpc.Dial(context.Background(), "udp", metaAddress); err == nil {
			defer route.Close()
			return net.ListenTCP("tcp", &net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
		}
	}
	return nil, fmt.Errorf("no route to meta_addresses %v: %w", file.MetaAddresses, err)
}
