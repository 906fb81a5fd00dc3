package forwarder

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/network/location"
	"github.com/tallowmere/ferry/internal/system/must"
)

// replacements gave 46 stray frames, when the programs trusted one lookup.
const replacements = 500_000

// whileReplacing calls use again and again, while another thread replaces entries.
func whileReplacing(replace, use func()) {
	var replacing sync.WaitGroup
	defer replacing.Wait()
	done := make(chan struct{})
	replacing.Go(func() {
		defer close(done)
		for range replacements {
			replace()
		}
	})
	for {
		select {
		case <-done:
			return
		default:
			use()
		}
	}
}

// The kernel gives a replaced entry's memory to the next key at once, though a program
// on another CPU may still be reading it.
func TestReplacingEntriesSendsNoFrameToAnotherTenant(t *testing.T) {
	h, _, _ := newHosts(t)
	client, server := h.boot(nicOf(1, 1)), h.boot(nicOf(1, 2))
	strangers := []*guest{h.boot(nicOf(2, 1)), h.boot(nicOf(2, 2))}
	frame := datagram(client.nic, server.nic, 0)

	for table, replace := range map[string]func(){
		"ports":  func() { must.Work(server.claim(0)); must.Work(strangers[1].claim(0)) },
		"guests": func() { must.Work(client.setGuest(false)); must.Work(strangers[0].setGuest(false)) },
	} {
		whileReplacing(replace, func() { client.send(frame) })
		strays := 0
		for strangers[1].receive(0) != nil {
			strays++
		}
		if strays > 0 {
			t.Errorf("while %s were replaced, another tenant was sent %d frames", table, strays)
		}
	}
}

func TestReplacingRoutesShowsNoOtherVMsRoute(t *testing.T) {
	h, b, c := newHosts(t)
	own, other := location.At(nicOf(1, 1), b.addr, 1), location.At(nicOf(2, 2), c.addr, 2)
	announce(own, h)
	replace := func() {
		for _, route := range []location.Route{own, other} {
			must.Work(h.routes.Put(keyOf(route.Key), kernelRoute{Host: hostNumber(route.Host), Sequence: route.Sequence, Ip: route.IP.As4()}))
		}
	}
	wrong := 0
	whileReplacing(replace, func() {
		if got, found, _ := h.Lookup(own.Key); found && got != own {
			wrong++
		}
	})
	if wrong > 0 {
		t.Errorf("%d lookups gave another VM's route", wrong)
	}
}

func TestTheProgramsReadEveryTableInOneWay(t *testing.T) {
	var tables []string
	for _, file := range must.Get(filepath.Glob("*.[ch]")) {
		for _, call := range regexp.MustCompile(`bpf_map_lookup_elem\(([^,]+),`).FindAllSubmatch(must.Get(os.ReadFile(file)), -1) {
			tables = append(tables, string(call[1]))
		}
	}
	slices.Sort(tables)
	// No entry of given, totals or spent_until is ever replaced, and none says where a frame goes.
	if !slices.Equal(tables, []string{"&given", "&spent_until", "&totals", "table"}) {
		t.Errorf("the programs look into %q; only read_entry, count, count_delivery and charge may call bpf_map_lookup_elem", tables)
	}
}
