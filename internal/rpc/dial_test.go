package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgedLookupSkipsTheSameNameserversForEveryQuery(t *testing.T) {
	nameservers := []string{"first", "second", "third"}
	for skippedCount := range maxNameserverCount {
		var dialed []string
		resolver := newSkippingResolver(skippedCount, func(_ context.Context, _, nameserver string) (net.Conn, error) {
			dialed = append(dialed, nameserver)
			return nil, net.ErrClosed
		})
		for range 2 {
			dialed = nil
			for _, nameserver := range nameservers {
				_, err := resolver.Dial(t.Context(), "udp", nameserver)
				require.Error(t, err)
			}
			require.Equal(t, nameservers[skippedCount:], dialed)
		}
	}
}

func TestLookupDoesNotWaitForUnresponsiveNameservers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resolverTimeout = 5 * time.Second
		for unresponsiveCount := range maxNameserverCount {
			start := time.Now()
			ipAddresses, err := hedgeLookups(t.Context(), func(_ context.Context, skippedCount int) ([]string, error) {
				time.Sleep(time.Duration(unresponsiveCount-skippedCount) * resolverTimeout)
				return []string{"127.0.0.1"}, nil
			})
			require.NoError(t, err)
			require.Equal(t, []string{"127.0.0.1"}, ipAddresses)
			require.Equal(t, time.Duration(unresponsiveCount)*nameserverHedgeDelay, time.Since(start))
		}
		time.Sleep(maxNameserverCount * resolverTimeout)
	})
}
