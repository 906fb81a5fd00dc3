package enroll

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/pki"
)

// revokingMember is held from the count of the store's members until one of them is revoked.
var revokingMember sync.Mutex

// revoke refuses to take the store's majority away. No member could join again, since that takes a store that works.
func (s Server) revoke(ctx context.Context, holder pki.Peer) error {
	if holder.Role != pki.Store {
		return s.Ledger.Revoke(ctx, holder)
	}
	revokingMember.Lock()
	defer revokingMember.Unlock()
	serving, err := s.Ledger.ServingMembers(ctx)
	if err != nil {
		return err
	}
	majority := len(s.Store)/2 + 1
	if len(serving) < majority {
		return fmt.Errorf("only %d of the store's %d members say that they serve", len(serving), len(s.Store))
	}
	if others := slices.DeleteFunc(serving, func(member pki.Peer) bool { return member == holder }); len(others) < majority {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
			"nothing was revoked, because without %s only %d of the store's %d members would serve, and the store would stop\n"+
				"  try: bring the other members back, which `ferry store status` lists",
			holder, len(others), len(s.Store)))
	}
	return s.Ledger.Revoke(ctx, holder)
}
