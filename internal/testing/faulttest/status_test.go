package faulttest

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

func TestCheckAdvice(t *testing.T) {
	newNode := func(name, domain string) *controlpb.NodeStatus {
		return &controlpb.NodeStatus{Name: name, FailureDomain: domain, IsDrained: true}
	}
	for _, test := range []struct {
		description, action string
		isSafe              bool
	}{
		{"down: storage0, storage1, storage2", "restart them, or run 'vulcan node remove'", false},
		{"down: storage0, storage1, storage2", "replace their disks", false},
		{"down: storage0, storage1, storage2", "keep their disks, and restart them", true},
		{"down: storage0, storage2, storage10", "run 'vulcan node remove'", true},
		{"damaged: meta0", "empty its directory", true},
		{"damaged: meta0, meta1", "delete these directories", false},
	} {
		err := checkAdvice(&controlpb.Status{
			Problems:      []*controlpb.Problem{{Description: test.description, Action: test.action}},
			MetadataNodes: []*controlpb.NodeStatus{newNode("meta0", "a"), newNode("meta1", "b"), newNode("meta2", "c")},
			StorageNodes: []*controlpb.NodeStatus{
				newNode("storage0", "a"), newNode("storage1", "b"), newNode("storage2", "c"), newNode("storage10", "a"),
			},
		}, 3)
		require.Equal(t, test.isSafe, err == nil, "%+v: %v", test, err)
	}
}

func TestCheckAdviceUsesTheReplicaCountOfAGrownCluster(t *testing.T) {
	status := &controlpb.Status{
		Problems: []*controlpb.Problem{{Description: "damaged: meta0, meta1", Action: "delete these directories"}},
	}
	for _, name := range []string{"meta0", "meta1", "meta2", "meta3", "meta4"} {
		status.MetadataNodes = append(status.MetadataNodes, &controlpb.NodeStatus{Name: name, FailureDomain: name})
	}
	require.Error(t, checkAdvice(status, 3))
	require.NoError(t, checkAdvice(status, 5))
}

func TestFailuresNeedAnUnhealthyStatusAndAnExplanation(t *testing.T) {
	const second = int64(time.Second)
	healthy := &controlpb.Status{Problems: []*controlpb.Problem{{IsWarning: true}}}
	unhealthy := &controlpb.Status{Problems: []*controlpb.Problem{{}}}
	for _, test := range []struct {
		fault, errno  string
		status        *controlpb.Status
		expectedError string
	}{
		{"cut-link", "EIO", healthy, "status was healthy"},
		{"cut-link", "EIO", unhealthy, ""},
		{"lose-majority", "EIO", nil, ""},
		{"kill-mount", "ENOTCONN", healthy, ""},
		{"full-cluster", "ENOSPC", healthy, "status was healthy"},
		{"full-cluster", "ENOSPC", unhealthy, ""},
		{"full-cluster", "ENODATA", healthy, ""},
		{"full-disk", "ENODATA", unhealthy, "1 violations"},
	} {
		failureTime := interval{100 * second, 110 * second}
		s := &session{options: Options{Output: io.Discard}, injections: []injection{{failureTime, test.fault}}}
		object := history.Object{Class: history.ClassSaved}
		err := s.checkRecord([]*history.Operation{
			{Object: object, Kind: history.Read, Start: 1, End: 2},
			{Object: object, Kind: history.Write, Start: failureTime.start, End: failureTime.end, Failure: test.errno},
		}, []statusSample{{interval{0, second}, unhealthy}, {failureTime, test.status}}, false)
		if test.expectedError == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, test.expectedError, "%+v", test)
		}
	}
}
