package power_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// afterShutdown returns a fault that leaves alone every call up to the VM's shutdown.
func afterShutdown(fault func(call) error) func(call) error {
	isShutDown := false
	return func(c call) error {
		if !isShutDown {
			isShutDown = c.method == "ShutDown"
			return nil
		}
		return fault(c)
	}
}

// Bug 1420.
func TestARestartOutlastsARestartOfItsSourcesAgent(t *testing.T) {
	for _, kind := range []vmKind{localGuest, localDomain} {
		for _, during := range []string{"ShowDisks", "OfferDisks", "SendDisks"} {
			t.Run(kind.name+"/"+during, func(t *testing.T) {
				withRig(t, kind, func(r *rig) {
					r.setFault(afterShutdown(func(c call) error {
						if c != (call{"r0h0", during}) {
							return nil
						}
						r.fault, r.hosts["r0h0"].away = nil, true
						time.AfterFunc(2*time.Second, func() { r.edit("r0h0", func(h *host) { h.away = false }) })
						return errAway
					}))
					if job := r.drain(); job.Outcome != ferryv1.Drained || r.whereabouts() != "running on r1h0" {
						r.Errorf("the drain is %s, and db is %s: %s", job.Outcome, r.whereabouts(), job.Moves[0].Reason)
					}
				})
			})
		}
	}
}

// Bug 1420.
func TestAVMWhoseDisksCannotBeSentRunsAgainAndItsDrainSaysWhy(t *testing.T) {
	withRig(t, localDomain, func(r *rig) {
		r.setFault(afterShutdown(func(c call) error {
			if c.method == "OfferDisks" {
				return errors.New("the agent has crashed")
			}
			return nil
		}))
		job := r.drain()
		if reason := job.Moves[0].Reason; r.whereabouts() != "running on r0h0" || !strings.Contains(reason, "the agent has crashed") {
			r.Errorf("db is %s: %s", r.whereabouts(), reason)
		}
	})
}
