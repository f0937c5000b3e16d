// Package activity finds the busiest clients, users, directories and blocks. A node
// counts calls only while an administrator samples it, so it costs nothing
// otherwise.
package activity

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// maxKeyCount bounds the memory of one table.
const maxKeyCount = 1 << 16

// table counts calls per key. When it is full it drops the less busy half of
// its keys, so the counts of a long tail are too low.
type table map[string]*nodepb.Counter

func (t table) add(key []byte, callCount, payloadBytes uint64) {
	counter := t[string(key)]
	if counter == nil {
		if len(t) == maxKeyCount {
			for _, dropped := range t.listBusiest(maxKeyCount)[maxKeyCount/2:] {
				delete(t, string(dropped.Key))
			}
		}
		counter = &nodepb.Counter{Key: bytes.Clone(key)}
		t[string(key)] = counter
	}
	counter.CallCount += callCount
	counter.PayloadBytes += payloadBytes
}

func (t table) addAll(counters []*nodepb.Counter) {
	for _, counter := range counters {
		t.add(counter.Key, counter.CallCount, counter.PayloadBytes)
	}
}

func (t table) listBusiest(limit int) []*nodepb.Counter {
	counters := slices.SortedFunc(maps.Values(t), func(a, b *nodepb.Counter) int {
		return cmp.Or(cmp.Compare(b.CallCount, a.CallCount), cmp.Compare(b.PayloadBytes, a.PayloadBytes),
			bytes.Compare(a.Key, b.Key))
	})
	return counters[:min(limit, len(counters))]
}

type counterTables struct {
	clients, users, directories, blocks table
}

func newTables() counterTables {
	return counterTables{clients: table{}, users: table{}, directories: table{}, blocks: table{}}
}

func (t counterTables) listBusiest(limit int) *nodepb.Activity {
	return &nodepb.Activity{
		Clients:     t.clients.listBusiest(limit),
		Users:       t.users.listBusiest(limit),
		Directories: t.directories.listBusiest(limit),
		Blocks:      t.blocks.listBusiest(limit),
	}
}
