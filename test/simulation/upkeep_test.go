package simulation

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
)

// isUpkeepOfPlans reports whether a write, which has yet to be applied, is one that the leader makes
// by its own timer while the ledger has planned moves. Plans can outlast their job by a minute.
func (s *modelStore) isUpkeepOfPlans(record *ledgerv1.Record) bool {
	const plans = ledgerv1.DocumentPrefix + recovery.PlanPrefix
	old := s.records[record.Key].GetValue()
	if strings.HasPrefix(record.Key, plans) {
		return withdrawsMoves(decoded[recovery.Plan](old), decoded[recovery.Plan](record.Value))
	}
	if record.Key != ledgerv1.DocumentPrefix+recovery.StateKey {
		return false
	}
	for key, plan := range s.records { // any order
		if strings.HasPrefix(key, plans) && len(plan.Value) > 0 {
			return renewsReserve(decoded[recovery.State](old), decoded[recovery.State](record.Value))
		}
	}
	return false
}

func withdrawsMoves(old, next recovery.Plan) bool {
	for vm, to := range next.To { // any order
		if old.To[vm] != to {
			return false
		}
	}
	return true
}

// renewsReserve reports whether a checkpoint has reserved more serials, and has recorded nothing new.
func renewsReserve(old, next recovery.State) bool {
	isNew := func(p recovery.Permitted) bool { return !slices.Contains(old.Permitted, p) }
	if next.Reserved <= old.Reserved || slices.ContainsFunc(next.Permitted, isNew) {
		return false
	}
	next.Reserved, next.Moves, next.Edition, next.Permitted = old.Reserved, old.Moves, old.Edition, old.Permitted
	return reflect.DeepEqual(old, next)
}

// decoded gives zero for a document that does not exist.
func decoded[T any](document []byte) (value T) {
	_ = json.Unmarshal(document, &value)
	return value
}
