package cli

import "testing"

// Bug 890.
func TestAnIDFromAnEarlierMaintenanceDoesNotPassForANewJob(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const prepare, back = "drain r0 --prepare --id ahead", "undrain r0 --return --id back"
	for _, line := range []string{prepare, "drain r0", prepare, back, back} {
		r.expect(0, line)
	}
	r.expect(exitFailed, prepare, "another --id")
	r.expect(0, "drain r0")
	r.expect(0, "undrain r0")
	r.expect(exitFailed, back, "drained again", "another --id")
}
