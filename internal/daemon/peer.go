package daemon

import (
	"context"
	"fmt"
	"net"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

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
