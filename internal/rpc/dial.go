package rpc

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	// dialTimeout applies to each IP address, after the host name is resolved.
	dialTimeout = 3 * time.Second
	// nameserverHedgeDelay is how long a nameserver has before the next is asked too.
	// The system's resolver would wait 5 s for a silent one, on every connection.
	nameserverHedgeDelay = 200 * time.Millisecond
	// maxNameserverCount is the limit of resolv.conf.
	maxNameserverCount = 3
)

var errSkippedNameserver = errors.New("another lookup asks this nameserver")

type dialFunction func(ctx context.Context, network, address string) (net.Conn, error)

// Dial is net.Dial with a timeout, which a silent nameserver delays only briefly.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1} // newSocket sets the keepalive.
	ipAddresses := []string{host}
	if _, parseErr := netip.ParseAddr(host); parseErr != nil && host != "" {
		ipAddresses, err = lookUpHost(ctx, host, net.DefaultResolver, dialer.DialContext)
	}
	for _, ipAddress := range ipAddresses {
		connection, dialErr := dialer.DialContext(ctx, network, net.JoinHostPort(ipAddress, port))
		if dialErr == nil {
			return connection, nil
		}
		err = cmp.Or(err, dialErr)
	}
	return nil, err
}

// lookUpHost returns the result of primary, unless a lookup that begins at a later
// nameserver succeeds before it.
func lookUpHost(ctx context.Context, host string, primary *net.Resolver, dial dialFunction) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hedged := make(chan []string, maxNameserverCount)
	for skippedCount := 1; skippedCount < maxNameserverCount; skippedCount++ {
		go func() {
			if !ctxtime.Sleep(ctx, time.Duration(skippedCount)*nameserverHedgeDelay) {
				return
			}
			if ipAddresses, err := newSkippingResolver(skippedCount, dial).LookupHost(ctx, host); err == nil {
				hedged <- ipAddresses
				cancel()
			}
		}()
	}
	ipAddresses, err := primary.LookupHost(ctx, host)
	if err != nil && len(hedged) > 0 {
		return <-hedged, nil
	}
	return ipAddresses, err
}

// newSkippingResolver returns a resolver for which the first nameservers fail at once.
func newSkippingResolver(skippedCount int, dial dialFunction) *net.Resolver {
	var mutex sync.Mutex
	var skipped []string
	isSkipped := func(nameserver string) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if len(skipped) < skippedCount && !slices.Contains(skipped, nameserver) {
			skipped = append(skipped, nameserver)
		}
		return slices.Contains(skipped, nameserver)
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, nameserver string) (net.Conn, error) {
		if isSkipped(nameserver) {
			return nil, errSkippedNameserver
		}
		return dial(ctx, network, nameserver)
	}}
}
