package cli

import "testing"

func TestWhatTheStorageCanSpareOutlastsTheLeader(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "storage", "no rate is stated", "200Mbit")
	r.expect(2, "storage --spare 40", "not a rate", "auto")
	r.expect(2, "storage 40Gbit", "--spare 40Gbit")
	r.expect(0, "storage --spare 40Gbit", "may read 40Gbit")
	r.stopController()
	r.afterLeaderRestarts()
	r.expect(0, "storage", "may read 40Gbit")
	r.expect(0, "events", "storage.set")
	r.expect(0, "storage --spare 0", "read no shared storage")
	r.expect(0, "storage --spare auto", "no rate is stated")
}
