package partition

import "github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"

// One round of ReadChanges calls reads each name at its own instant, so it can have half of a rename. The other half
// then had at least its intent, and is in the history of the next round. Undoing every mutation of that round, and
// whatever followed one on the same name, leaves only whole mutations. None of the undone ones had returned before
// the first round, which waits for intents.

// listRollbacks returns the changes that undo those mutations in the listing after the round current.
func listRollbacks(current, next []*namespacepb.ReadChangesResponse) (rollbacks []*namespacepb.DirectoryEntry) {
	type position struct {
		name  string
		index int
	}
	histories, positions := make(map[string][]*namespacepb.EntryChange), make(map[uint64][]position)
	var undoneIDs []uint64
	for round, responses := range [][]*namespacepb.ReadChangesResponse{current, next} {
		for _, response := range responses {
			for _, change := range response.History {
				name, id := string(change.Name), change.MutationId
				positions[id] = append(positions[id], position{name, len(histories[name])})
				if histories[name] = append(histories[name], change); round > 0 {
					undoneIDs = append(undoneIDs, id)
				}
			}
		}
	}
	restored := make(map[string]*namespacepb.Entry)
	for ; len(undoneIDs) > 0; undoneIDs = undoneIDs[1:] {
		for _, at := range positions[undoneIDs[0]] {
			if history := histories[at.name]; at.index < len(history) {
				histories[at.name], restored[at.name] = history[:at.index], history[at.index].OldEntry
				for _, later := range history[at.index+1:] {
					undoneIDs = append(undoneIDs, later.MutationId)
				}
			}
		}
	}
	for name, entry := range restored {
		rollbacks = append(rollbacks, &namespacepb.DirectoryEntry{Name: []byte(name), Entry: entry})
	}
	return rollbacks
}
