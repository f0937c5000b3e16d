package rpc

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

const (
	// dialTimeout applies to each IP address, after the host name is resolved.
	dialTimeout = 3 * time.Second
	// nameserverHedgeDelay is how long a nameserver has before the next is asked too.
	// The system's resolver would wait 5 s for an unresponsive one, on every connection.
	nameserverHedgeDelay = 200 * time.Millisecond
	// maxNameserverCount is the limit of resolv.conf.
	maxNameserverCount = 3
)

var errSkippedNameserver = errors.New("another lookup asks this nameserver")

type dialFunction func(ctx context.Context, network, address string) (net.Conn, error)

// Dial is net.Dial with a timeout, which an unresponsive nameserver delays only briefly.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1} // newSocket sets the keepalive.
	ipAddresses := []string{host}
	if _, parseErr := netip.ParseAddr(host); parseErr != nil && host != "" {
		ipAddresses, err = lookUpHost(ctx, host, dialer.DialContext)
	}
	hostDialer := dialer // A lookup may still use dialer.
	hostDialer.Control = func(_, _ string, raw syscall.RawConn) error {
		delayAcknowledgements(raw)
		return nil
	}
	for _, ipAddress := range ipAddresses {
		connection, dialErr := hostDialer.DialContext(ctx, network, net.JoinHostPort(ipAddress, port))
		if dialErr == nil {
			return connection, nil
		}
		err = cmp.Or(err, dialErr)
	}
	return nil, err
}

func lookUpHost(ctx context.Context, host string, dial dialFunction) ([]string, error) {
	return hedgeLookups(ctx, func(ctx context.Context, skippedCount int) ([]string, error) {
		if skippedCount == 0 {
			return net.DefaultResolver.LookupHost(ctx, host)
		}
		return newSkippingResolver(skippedCount, dial).LookupHost(ctx, host)
	})
}

// hedgeLookups returns the result of the lookup that skips no nameserver, unless another
// succeeds before it. It does not wait for the rest: a lookup can outlast its context.
func hedgeLookups(ctx context.Context, lookUp func(context.Context, int) ([]string, error)) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		ipAddresses []string
		err         error
	}
	results := make(chan result, maxNameserverCount)
	for skippedCount := range maxNameserverCount {
		go func() {
			if skippedCount > 0 && !ctxtime.Sleep(ctx, time.Duration(skippedCount)*nameserverHedgeDelay) {
				return
			}
			if ipAddresses, err := lookUp(ctx, skippedCount); err == nil || skippedCount == 0 {
				results <- result{ipAddresses, err}
			}
		}()
	}
	first := <-results
	return first.ipAddresses, first.err
}

// newSkippingResolver returns a resolver for which the first nameservers fail immediately.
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
