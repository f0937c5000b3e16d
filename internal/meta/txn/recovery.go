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
			decisionsByGroup[ids.GroupID(intent.Group)] = append(decisionsByGroup[ids.GroupID(intent.Group)], decision)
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
