package replica_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/store/roster"
	"github.com/tallowmere/ferry/internal/system/must"
)

// seatLearner returns a leader, a member that has a seat there, and the way to take it.
func seatLearner(t *testing.T) (leader running, second *member, join func() running) {
	t.Parallel()
	authority := must.Get(pki.NewAuthority())
	leader, second = newMember(t, authority).found(1, "a=1"), newMember(t, authority)
	second.seat.Ticket = "second"
	must.Do(t, leader.Reseat(t.Context(), roster.Change{Edit: roster.Add, Seat: second.seat}))
	return leader, second, func() running {
		return second.track(second.Join(second.seat, roster.Report{Cluster: leader.Cluster, Seats: leader.Seats(), Committed: leader.CommittedIndex()}))
	}
}

// holds reports whether the replica comes to have a record within the limit.
func (r running) holds(key string, limit time.Duration) bool {
	for deadline := time.Now().Add(limit); r.Peek(r.t.Context(), key) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// The leader stands for a thief, who answers at a true member's address with a stolen key.
func TestAReplicaObeysNoRevokedKeyThatItHasDialled(t *testing.T) {
	stolen := pki.Revocations{"store store": 1}
	t.Run("revoked before", func(t *testing.T) {
		_, second, join := seatLearner(t)
		second.Identity.Distrust(stolen)
		if join().holds("a", 2*time.Second) {
			t.Error("the replica took a write from a revoked key")
		}
	})
	t.Run("revoked meanwhile", func(t *testing.T) {
		thief, second, join := seatLearner(t)
		learner := join()
		if !learner.holds("a", time.Minute) {
			t.Fatal("the replica takes no write from a key that is good")
		}
		second.Identity.Distrust(stolen)
		for i := range 300 { // after 512 with no answer, a leader would stop sending by itself
			key := fmt.Sprint("forged", i)
			if thief.write(swap(key, "", "1")); !learner.holds(key, 2*time.Second) {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		t.Error("the replica goes on taking writes from a revoked key")
	})
}

func TestAPeerCannotSpeakUnderAnotherSeatsID(t *testing.T) {
	leader, second, _ := seatLearner(t)
	for _, seat := range leader.Seats() {
		if seat == second.seat {
			continue
		}
		req := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, daemon.URL(seat.Addr, fleet.StorePeerPort)+"/raft", nil))
		req.Header.Set("X-Server-From", leader.MemberID().String())
		req.Header.Set("X-PeerURLs", fmt.Sprintf("https://%s@%s:%d", second.seat.Ticket, second.seat.Addr, fleet.StorePeerPort))
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: second.Identity.ClientTLS(pki.Store, ""), DisableKeepAlives: true}}
		resp := must.Get(client.Do(req))
		if resp.Body.Close(); resp.StatusCode != http.StatusForbidden {
			t.Errorf("Raft's port answered %s", resp.Status)
		}
	}
}
