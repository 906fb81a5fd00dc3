package cli

import "testing"

func TestAdoptingAllOfNoDomainsSaysSo(t *testing.T) {
	t.Parallel()
	newRig(t).expect(0, "vm adopt --all --at r0", "nothing was adopted", "in r0")
}
