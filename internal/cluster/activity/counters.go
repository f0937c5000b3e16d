// Package activity finds the busiest clients, users, directories and blocks. A node
// counts calls only while an administrator samples it, so it costs nothing
// otherwise.
package activity

import (
	"bytes"
	"cmp"
	"maps"
	"os/user"
	"slices"
	"strconv"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// maxKeyCount bounds the memory of one table.
const maxKeyCount = 1 << 16

// table counts calls per key. When it is full it drops the less busy half of
// its keys, so the counts of a long tail are too low.
type table map[string]*nodepb.Counter

func (t table) add(key []byte, callCount, payloadBytes uint64) *nodepb.Counter {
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
	return counter
}

func (t table) addAll(counters []*nodepb.Counter) {
	for _, counter := range counters {
		t.add(counter.Key, counter.CallCount, counter.PayloadBytes).WaitNanoseconds += counter.WaitNanoseconds
	}
}

func (t table) listBusiest(limit int) []*nodepb.Counter {
	counters := slices.SortedFunc(maps.Values(t), func(a, b *nodepb.Counter) int {
		return cmp.Or(cmp.Compare(b.CallCount, a.CallCount), cmp.Compare(b.PayloadBytes, a.PayloadBytes),
			bytes.Compare(a.Key, b.Key))
	})
	return counters[:min(limit, len(counters))]
}

// FormatUser returns uid, followed by the login name if this machine knows it.
func FormatUser(uid uint32) string {
	number := strconv.FormatUint(uint64(uid), 10)
	if account, err := user.LookupId(number); err == nil {
		return number + " (" + account.Username + ")"
	}
	return number
}

// FormatLimitSubject returns the client or the user to which limit applies.
func FormatLimitSubject(limit *controlpb.Limit) string {
	if limit.Client != "" {
		return "client " + limit.Client
	}
	return "user " + FormatUser(limit.Uid)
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
