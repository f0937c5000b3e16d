package nodehealth

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestFullObserversAreFewAndAreReplaced(t *testing.T) {
	monitor := NewLinkMonitor()
	clusterMap := &controlpb.ClusterMap{Metadata: controlpb.NewMetadataLayout(make([]string, 3), 12, 3)}
	countFullObservers := func(prefix string) (count int) {
		for index := range 2540 {
			key := ObserverKey{ClientName: fmt.Sprint(prefix, index)}
			if monitor.RecordReport(key, &controlpb.ReportLinksRequest{}) {
				count++
			}
		}
		monitor.Update(clusterMap, 1, nil)
		return count
	}
	for _, prefix := range []string{"first", "second"} {
		require.Less(t, countFullObservers(prefix), 10*FullObserverCount, "clients that start together")
		require.Equal(t, FullObserverCount, countFullObservers(prefix))
		monitor.now += time.Hour
		monitor.Update(clusterMap, 1, nil)
	}
}
