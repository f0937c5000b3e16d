package txn

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// MaxBatchDecisions bounds the decisions in one call or command.
const MaxBatchDecisions = 1024

// Recover makes one pass over the intents and decisions that the previous pass
// also saw: it resolves the intents, and deletes the decisions once their
// participants have them. Nothing waits for it, because whoever meets an intent
// resolves it. Calls must not overlap.
func (d *Driver) Recover(ctx context.Context) error {
	d.expireAbortedAttempts()
	seenBefore := d.seenBefore
	d.seenBefore = make(map[shardpb.TransactionID]bool)
	isNew := func(transaction *shardpb.Transaction) bool {
		d.seenBefore[transaction.GetID()] = true
		return !seenBefore[transaction.GetID()]
	}
	intents := slices.DeleteFunc(d.options.Machine.ListIntents(), isNew)
	decisions := slices.DeleteFunc(d.options.Machine.ListDecisions(), func(decision *shardpb.Decision) bool {
		return isNew(decision.Transaction)
	})
	d.deleteObsoleteAcknowledgements()

	pass := &recoveryPass{Driver: d, failures: make(map[ids.GroupID]error)}
	var err error
	for batch := range slices.Chunk(intents, MaxBatchDecisions) {
		err = errors.Join(err, pass.resolveIntents(ctx, batch))
	}
	for batch := range slices.Chunk(decisions, MaxBatchDecisions) {
		err = errors.Join(err, pass.retireDecisions(ctx, batch))
	}
	for _, group := range slices.Sorted(maps.Keys(pass.failures)) {
		err = errors.Join(err, pass.failures[group])
	}
	return err
}

func (d *Driver) expireAbortedAttempts() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, state := range d.mu.attempts {
		switch state {
		case attemptAborted:
			d.mu.attempts[id] = attemptExpiring
		case attemptExpiring:
			delete(d.mu.attempts, id)
		}
	}
}

// sendDecision tells a participant the outcome. Its acknowledgement spares Recover a second call.
func (d *Driver) sendDecision(group ids.GroupID, decision *shardpb.Decision) {
	id := decision.Transaction.GetID()
	d.options.Peers.ResolveLater(group, decision, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.mu.resolvedGroups[id] = append(d.mu.resolvedGroups[id], group)
	})
}

func (d *Driver) isAcknowledged(group ids.GroupID, decision *shardpb.Decision) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Contains(d.mu.resolvedGroups[decision.Transaction.GetID()], group)
}

// deleteObsoleteAcknowledgements keeps those of the decisions that the current pass has seen.
func (d *Driver) deleteObsoleteAcknowledgements() {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.mu.resolvedGroups, func(id shardpb.TransactionID, _ []ids.GroupID) bool {
		return !d.seenBefore[id]
	})
}

type recoveryPass struct {
	*Driver
	// failures has the last result of each shard. One that failed is not called again.
	failures map[ids.GroupID]error
}

func (p *recoveryPass) resolveIntents(ctx context.Context, transactions []*shardpb.Transaction) error {
	var decisions []*shardpb.Decision
	for _, transaction := range transactions {
		decider := ids.GroupID(transaction.Decider)
		if p.failures[decider] != nil {
			continue
		}
		response, err := p.options.Peers.GetDecision(ctx, &shardpb.GetDecisionRequest{Transaction: transaction})
		if p.failures[decider] = err; err == nil && response.Decision != nil {
			decisions = append(decisions, response.Decision)
		}
	}
	if len(decisions) == 0 {
		return nil
	}
	return p.proposeResolve(ctx, decisions)
}

func (p *recoveryPass) retireDecisions(ctx context.Context, decisions []*shardpb.Decision) error {
	decisionsByGroup := make(map[ids.GroupID][]*shardpb.Decision)
	for _, decision := range decisions {
		for _, intent := range decision.Committed {
			if group := ids.GroupID(intent.Group); !p.isAcknowledged(group, decision) {
				decisionsByGroup[group] = append(decisionsByGroup[group], decision)
			}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(decisionsByGroup)) {
		if group != p.options.Group && p.failures[group] == nil {
			_, p.failures[group] = p.options.Peers.Resolve(ctx, &shardpb.ResolveRequest{
				Group: uint32(group), Decisions: decisionsByGroup[group],
			})
		}
	}
	forget := &shardpb.ForgetDecisions{}
	for _, decision := range decisions {
		if !slices.ContainsFunc(decision.Committed, func(intent *shardpb.IntentID) bool {
			return p.failures[ids.GroupID(intent.Group)] != nil
		}) {
			forget.Transactions = append(forget.Transactions, decision.Transaction)
		}
	}
	if len(forget.Transactions) == 0 {
		return nil
	}
	_, err := p.options.Log.Propose(ctx, &shardpb.Command{Action: &shardpb.Command_Forget{Forget: forget}})
	return err
}
