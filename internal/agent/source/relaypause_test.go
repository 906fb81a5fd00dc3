package source

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/relay"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/domain"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A recordedPeer says what it has been given, and ignores what it is told.
type recordedPeer struct{ io.Reader }

func (recordedPeer) Write(p []byte) (int, error) { return len(p), nil }
func (recordedPeer) Flush() error                { return nil }
func (recordedPeer) Close() error                { return nil }
func (recordedPeer) Format() (f format.Format)   { return f }

// pausedDomain is the move of a domain that QEMU has just paused, without naming any page. No limit of time is near.
func pausedDomain(t *testing.T, region memory.Region) *relayer {
	const lastSection, devices = 0x03, "\x04device\x00\x06\x00\x00\x00\x13{\"page_size\": 4096}"
	preamble := relay.Preamble{Machine: "pc", Section: 2, Blocks: []relay.Block{{Name: "pc.ram", Size: region.Size}}}
	recorded := slices.Concat(preamble.Encode(), []byte{lastSection}, preamble.Wrap(nil)[1:], []byte(devices))
	source := relay.Source{Stream: recordedPeer{bytes.NewReader(recorded)}, NoteOwnStop: func() error { return nil }, SetBuffer: func(int) error { return nil }}
	qemu := relay.New(source, relay.NewDestination(preamble.Blocks, keyed.Key{}))
	qemu.Drain()
	must.Get(qemu.Open())
	must.Get(qemu.Devices())
	qemu.Take() // the first pass, which came before any write

	vm := fleet.VM{Spec: fleet.Spec{Name: "db", Hypervisor: fleet.External, Policy: fleet.Policy{MaxSilence: time.Hour}}, Host: "A", Sequence: 1, Incarnation: "now"}
	m := moveFrom(t, &slowLedger{entry: ledger.Entry{VM: vm, Exists: true, Incarnation: "now"}})
	m.log = slog.New(slog.DiscardHandler)
	tomorrow := time.Now().Add(24 * time.Hour)
	m.progress.update(func(p *Progress) { p.trustedUntil, p.Grant.Deadline = tomorrow, tomorrow })
	r := &relayer{
		Outbound: m, whole: []memory.Span{region.Whole()}, pipe: new(pipe.Sender),
		pages: pages.NewSender(region, nil, keyed.NewKeys(), []pages.Conn{recordedPeer{}}),
		rule:  precopy.NewDowntimeRule(0, 0), checks: precopy.NewCheckRule(region.Size, region.Size),
		qemu: &relayedMigration{
			migration: &migration{limits: domain.Limits{Watchdog: time.Hour}, outlastMove: func() bool { return true }},
			Relay:     qemu, sending: t.Context(),
		},
	}
	r.supervisor = &supervisor{progress: &m.progress, sender: r}
	r.rule.Obey(r.policy())
	return r
}

// Bug 15. The first six pauses send the page before their handover. The later ones must not keep
// the destination waiting, or the domain might never move, and must still find the page.
func TestNoStallOfADestinationCostsADomainItsCheck(t *testing.T) {
	for late := range 9 {
		region := memory.Region{File: must.Get(os.Create(filepath.Join(t.TempDir(), "memory"))), Size: fleet.MiB}
		defer region.File.Close()
		must.Do(t, region.File.Truncate(int64(region.Size)))
		must.Get(region.File.WriteAt([]byte("missed"), int64(region.Size/2)))
		r := pausedDomain(t, region)
		for range late {
			r.checks.Blame(r.policy().MaxSilence/8, 0, r.policy())
		}
		last := must.Get(r.pause(nil))
		sent, calledOff := r.pages.Sent() > 0, errors.Is(last.awaitCheck(), pages.ErrWrittenInPause)
		if overlaps := late >= 6; sent == overlaps || calledOff != overlaps {
			t.Errorf("after %d late pauses, the missed write is sent: %v; it calls the pause off: %v", late, sent, calledOff)
		}
	}
}
