package client_test

import (
	"testing"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// The examples run against a real cluster. The other tests are in test/goapi and test/model.
func TestMain(m *testing.M) {
	testcluster.RunWithSharedCluster(m)
}
