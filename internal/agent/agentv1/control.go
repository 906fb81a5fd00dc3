package agentv1

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/control"
)

// GrantOf is a grant as it travels, if it is sent now.
func GrantOf(g control.Grant, now time.Time) *Grant {
	msg := &Grant{Mode: Mode(g.Mode + 1), Rate: float64(g.Rate), StorageRate: float64(g.Storage), Sweep: g.Sweep, SharesHost: g.SharesHost, DeadlineNs: int64(max(g.Deadline.Sub(now), 0)), PathRate: float64(g.Path)}
	if g.Turn != nil {
		msg.Turn = &Window{OpensNs: int64(max(g.Turn.Opens.Sub(now), 0)), ClosesNs: int64(max(g.Turn.Closes.Sub(now), 0))}
	}
	if g.Policy != nil {
		msg.Policy = &Policy{MaxSilenceNs: int64(g.Policy.MaxSilence), MaxSlowdown: g.Policy.MaxSlowdown}
	}
	if g.Profile.Memory > 0 {
		msg.Profile = ProfileOf(g.Profile)
	}
	return msg
}

// Control undoes GrantOf. The grant was sent at some instant between sentAfter and received, so
// it allows only what all those instants agree on.
func (msg *Grant) Control(sentAfter, received time.Time) control.Grant {
	g := control.Grant{
		Mode: control.Mode(max(msg.GetMode()-1, 0)), Rate: fleet.Rate(msg.GetRate()), Sweep: msg.GetSweep(), SharesHost: msg.GetSharesHost(),
		Storage: fleet.Rate(msg.GetStorageRate()), Path: fleet.Rate(msg.GetPathRate()), Profile: msg.GetProfile().Precopy(),
	}
	g.Deadline = sentAfter.Add(time.Duration(msg.GetDeadlineNs()))
	if turn := msg.GetTurn(); turn != nil {
		g.Turn = &control.Window{Opens: received.Add(time.Duration(turn.OpensNs)), Closes: sentAfter.Add(time.Duration(turn.ClosesNs))}
	}
	if policy := msg.GetPolicy(); policy != nil {
		g.Policy = &fleet.Policy{MaxSilence: time.Duration(policy.MaxSilenceNs), MaxSlowdown: policy.MaxSlowdown}
	}
	return g
}

// StageOf is a stage as it travels.
func StageOf(s control.Stage) Stage { return Stage(s + 1) }

// Control undoes StageOf.
func (s Stage) Control() control.Stage { return control.Stage(max(s-1, 0)) }
