package faulttest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartialFaultPatternIgnoresOtherProblems(t *testing.T) {
	for _, description := range []string{
		"metadata nodes are impaired, and others lead their groups: meta1 (its link to meta0 fails)",
		"storage nodes are slow, so clients try them last: storage0",
		"links from clients to metadata nodes fail: mount0",
		"clients respond far more slowly than the others: mount0",
	} {
		require.Regexp(t, partialFaultPattern, description)
	}
	for _, description := range []string{
		"storage nodes have not yet checked that their blocks exist: storage0",
		"metadata nodes were impaired recently: meta0",
		"repair is in progress on storage nodes: storage0",
		"clients delay garbage collection: mount0",
	} {
		require.NotRegexp(t, partialFaultPattern, description)
	}
}
