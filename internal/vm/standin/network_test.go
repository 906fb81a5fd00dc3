package standin

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

var nic = fleet.NIC{MAC: fleet.MAC{2, 0, 0, 0, 0, 1}, IP: netip.MustParseAddr("100.64.0.1")}

// frame decodes hex, with names for the addresses.
func frame(text string) []byte {
	b, err := hex.DecodeString(strings.NewReplacer(
		" ", "", "ALL", "ffffffffffff", "VM", "020000000001", "PEER", "020000000002", "vm", "64400001", "peer", "64400002",
	).Replace(text))
	if err != nil {
		panic(err)
	}
	return b
}

var conversations = []struct{ name, heard, want string }{
	{"ARP for our address",
		"ALL PEER 0806 0001080006040001 PEER peer 000000000000 vm",
		"PEER VM 0806 0001080006040002 VM vm PEER peer"},
	{"ARP for another's", "ALL PEER 0806 0001080006040001 PEER vm 000000000000 peer", ""},
	{"a ping of odd length",
		"VM PEER 0800 4500001d 00004000 4001725d peer vm 0800 4cfd 0001 0001 ab",
		"PEER VM 0800 4500001d 00004000 4001725d vm peer 0000 54fd 0001 0001 ab"},
	{"a ping to another's MAC", "PEER PEER 0800 4500001c 00004000 40010000 peer vm 0800 0000 0001 0001", ""},
	{"a ping's reply", "VM PEER 0800 4500001c 00004000 40010000 peer vm 0000 0000 0001 0001", ""},
	{"a request to the service",
		"VM PEER 0800 4500001e 00004000 40110000 peer vm 9999 1e61 000a 1234 6869",
		"PEER VM 0800 4500001e 00004000 40110000 vm peer 1e61 9999 000a 0000 4849"},
	{"another port", "VM PEER 0800 4500001e 00004000 40110000 peer vm 9999 0035 000a 1234 6869", ""},
	{"a fragment", "VM PEER 0800 4500001e 00002000 40110000 peer vm 9999 1e61 000a 1234 6869", ""},
	{"a packet cut short", "VM PEER 0800 450000ff 00004000 40110000 peer vm 9999 1e61 000a 1234 6869", ""},
}

func shout(message []byte) bool {
	copy(message, bytes.ToUpper(message))
	return true
}

func TestRespond(t *testing.T) {
	for _, c := range conversations {
		if got := respond(frame(c.heard), nic, shout); !bytes.Equal(got, frame(c.want)) {
			t.Errorf("%s:\n got %x\nwant %x", c.name, got, frame(c.want))
		}
	}
}

func FuzzRespond(f *testing.F) {
	for _, c := range conversations {
		f.Add(frame(c.heard))
	}
	f.Fuzz(func(t *testing.T, heard []byte) {
		if reply := respond(heard, nic, shout); reply != nil && fleet.MAC(reply[6:]) != nic.MAC {
			t.Errorf("answered as another: %x", reply)
		}
	})
}
