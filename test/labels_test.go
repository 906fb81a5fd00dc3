package test

import "testing"

func TestEveryMoveKeepsToTheLabelsThatItsVMRequires(t *testing.T) {
	l := newLab(t, `
fleet: {racks: 2, hosts_per_rack: 2, host_memory: 1GiB, host_link: 1Gbit}
vms:
  - {group: db, count: 2, at: r0h0, memory: 32MiB, policy: {max_silence: 2s}}
`).up()
	wantOn := func(vm, host string) {
		t.Helper()
		if got := l.vm(vm).Host; got != host {
			t.Fatalf("%s is on %s, want %s", vm, got, host)
		}
	}
	l.expect(0, "host label r0h0 licence=oracle")
	l.expect(0, "vm policy db --require licence=oracle")
	l.expect(0, "vm stop db-1")
	l.expect(3, "drain r0h0", "labelled licence=oracle")

	// The destination loses its label in mid-copy.
	l.expect(0, "host label r1h0 licence=oracle")
	l.expect(0, "drain r0h0 --id slow --bandwidth 2Mbit --detach")
	l.eventuallySays("vm list db-0", "moving")
	l.expect(0, "host label r1h1 licence=oracle")
	l.expect(0, "host label r1h0 licence=")
	l.expect(0, "cap slow --bandwidth 1Gbit")
	l.expect(0, "attach slow")
	wantOn("db-0", "r1h1")
	wantOn("db-1", "r1h1")

	l.expect(0, "host label r0h0 licence=")
	l.expect(0, "undrain r0h0 --return", "lacks the label licence=oracle")
	wantOn("db-0", "r1h1")
	wantOn("db-1", "r1h1")

	// The policy changes while a copy waits for its drain.
	l.expect(0, "host label r1h0 licence=oracle")
	l.expect(0, "drain r1h1 --prepare")
	l.expect(0, "host label r0h1 licence=oracle cpu=genoa")
	l.expect(0, "vm policy db --require cpu=genoa")
	l.expect(0, "drain r1h1")
	wantOn("db-0", "r0h1")
}
