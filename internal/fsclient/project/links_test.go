package project

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestReplayIgnoresMovesBeforeAllShardsRecord(t *testing.T) {
	name := []byte("link")
	// The shard of directory 3 has not recorded the move from directory 2.
	file := sharedFile{foundLinks: []treeclient.EntryName{{Directory: 3, Name: "link"}}, moves: []*namespacepb.Move{
		{TimeNs: 10, SourceDirectory: 1, SourceName: name, DestinationDirectory: 2, DestinationName: name},
		{TimeNs: 30, SourceDirectory: 3, SourceName: name, DestinationDirectory: 4, DestinationName: name},
	}}
	require.Equal(t, map[treeclient.EntryName]int64{{Directory: 4, Name: "link"}: 30}, file.replayMoves(20, 40))
}
