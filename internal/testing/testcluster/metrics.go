package testcluster

import (
	"io"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// ScrapeMetrics returns the metrics of node in Prometheus's text format.
func ScrapeMetrics(t require.TestingT, node localcluster.Node) string {
	response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
	require.NoError(t, err)
	page, err := io.ReadAll(response.Body)
	require.NoError(t, response.Body.Close())
	require.NoError(t, err)
	return string(page)
}
