package test

import "testing"

// These fleets are unlike the public ones. Their files say what each must show.
// Only outcomes are judged here: `ferry lab run` also holds them to their times.
func TestDrains(t *testing.T) {
	for _, name := range []string{
		"lopsided-hosts", "thin-uplink", "exact-fit", "musical-chairs", "drift", "bursts",
		"overlapping-drains", "hot-and-cold", "busy-links", "swarm", "bad-destinations",
	} {
		t.Run(name, func(t *testing.T) { newLab(t, shipped(t, name+".yaml")).run() })
	}
}
