package cli

import "testing"

// Bug 168.
func TestASecondValueOfAFlagIsNeverDropped(t *testing.T) {
	expect(t, 2, "vm create two --disk /root.img --disk /data.img", "--disk takes one value")
	expect(t, 2, "drain r0 --deadline 1m --deadline 1h", "--deadline takes one value")
	expect(t, 2, "vm adopt db --at r0h0 --join br0=a --join br0=b", "br0 was already given a")
}
