package cli

import "testing"

func TestADryRunShowsTheMovesThatMakeRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create big --at r0h0 --memory 768MiB")
	r.expect(0, "vm create small --at r0h1 --memory 384MiB")
	r.expect(0, "vm create mid --at r1h0 --memory 512MiB")
	r.expect(0, "drain r0h0 --dry-run", "1 VM and 1 more to make room", "1 other VM will move to make room: small (r0h1 to r1h0)")
	r.expect(0, "drain r0h0 --dry-run --prepare", "there is no room until then: big")
	r.expect(3, "drain r0h0 --dry-run --exclude r1", "no room")
	r.expect(3, "move big --dry-run", "no room")

	r.expect(0, "vm policy small --max-silence 1m") // which could outlast the window
	r.expect(0, "drain r0h0 --dry-run --deadline 1m", "mid (r1h0 to r0h1)")
}

func TestAnEmergencyOverridesOnlyWhatBlocksTheDrain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --count 3 --memory 64MiB")
	r.expect(0, "vm policy db --spread")
	r.expect(0, "vm create web --at r1h0 --memory 64MiB")
	r.expect(3, "drain r1 --dry-run", "may not share a host")
	r.expect(2, "drain r1 --dry-run --ignore-spread", "add --reason")
	r.expect(3, "drain r1 --dry-run --max-silence 1s --reason dying", "may not share a host")
	r.expectNot(0, "drain r1 --dry-run --max-silence 1s --ignore-spread --reason dying", "max_silence", "override policies: dying", ": a host shared with its spread group")
	r.expect(0, "vm policy db --spread=false")
	r.expect(0, "drain r1 --dry-run --max-silence 1s --ignore-spread --reason dying", "no VM needs that")
}
