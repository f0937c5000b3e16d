package history_test

import (
	"testing"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	testcluster.RunWithSharedCluster(m)
}
