package daemon

import (
	"fmt"
	"net"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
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
		if route, err = net.Dial("udp", metaAddress); err == nil { // It selects a route and sends nothing.
			defer route.Close()
			return net.ListenTCP("tcp", &net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
		}
	}
	return nil, fmt.Errorf("no route to meta_addresses %v: %w", file.MetaAddresses, err)
}
