package source

import (
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A source that hears nothing from the store cannot tell an outage from the revocation of its
// destination. So a pause begins only within a lease, which each answer of the store renews.

var errTrustLapsed = errors.New("the pause began while the store could not say whether the destination is revoked")

// trustsDestination reports whether a pause may begin at that time.
func (p Progress) trustsDestination(at time.Time) bool { return at.Before(p.trustedUntil) }

// renewTrust keeps the lease current until the move ends. A move that copies ahead needs none.
func (m *Outbound) renewTrust(conns []*stream.Conn) {
	warned := false
	for m.progress.await(m.copying, func(p Progress) bool { return !p.preparing() }) == nil {
		asked := time.Now()
		if err := m.host.HearRevocation(m.copying, m.move.To); err != nil {
			if now, _ := m.progress.read(); !warned && m.copying.Err() == nil && !now.trustsDestination(time.Now()) {
				m.log.Warn("the VM will not be paused until the store says whether its destination is revoked", "error", err)
				warned = true
			}
			wait.For(m.copying, localvm.StoreRetryInterval)
			continue
		}
		for _, conn := range conns {
			if err := conn.CheckTrust(); err != nil { // it closes itself too, but a pause must not come first
				m.giveUp(lostDestination(m.move.To, err))
				return
			}
		}
		warned = false
		m.progress.update(func(p *Progress) { p.trustedUntil = asked.Add(ledger.RevocationLease) })
		wait.For(m.copying, time.Until(asked.Add(renewTrustEvery)))
	}
}
