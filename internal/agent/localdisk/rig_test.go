package localdisk

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/drive/drivetest"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/durable"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
)

func TestMain(m *testing.M) { drivetest.Main(m) }

// A machine is a host on a drive of its own. Real hosts use the same paths, and these do not, so a
// test names each file by its base.
type machine struct {
	*Host
	*drivetest.Drive
	t        *testing.T
	name     string
	id       string // of every set, unless it is empty
	identity *pki.Identity
	peer     *machine
	gate     atomic.Value // of its copy of the VM
	stop     context.CancelFunc
}

func newMachines(t *testing.T) (a, b *machine) {
	authority := must.Get(pki.NewAuthority())
	newMachine := func(name string) *machine {
		m := &machine{Drive: drivetest.New(t, 64*fleet.MiB), t: t, name: name, identity: must.Get(authority.Identity(pki.Host, name))}
		m.startAgent()
		return m
	}
	a, b = newMachine("A"), newMachine("B")
	a.peer, b.peer = b, a
	return a, b
}

func (m *machine) startAgent() {
	ctx, stop := context.WithCancel(m.t.Context())
	m.stop, m.Host = stop, Open(ctx, Config{
		GuestDirs: guestfile.Dirs{m.Dir}, NotesDir: m.at("notes"), Dial: m.dial, Compression: compress.NewBudget(1), Log: slog.New(slog.DiscardHandler),
		GateOf: func(string) fleet.Gate {
			gate, _ := m.gate.Load().(fleet.Gate)
			return gate
		},
		CheckWriters: func(Set) error { return nil },
		CheckSpare:   func(Set) error { return nil },
		CheckUnused:  func(Set, string) error { return nil },
		Hold:         func(Set) error { return nil },
		EndHold:      func(Set) error { return nil },
		CheckStopped: func(Set) error { return nil },
		Conclude:     func(handover.DiskLabel, json.RawMessage) error { return nil },
	})
}

func (m *machine) reboot(seed uint64) {
	m.Reboot(seed)
	m.stop()
	m.startAgent()
}

func (m *machine) dial(ctx context.Context, to fleet.Host, hello stream.Hello) (*stream.Conn, error) {
	pair := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	var ends [2]net.Conn
	for i, fd := range pair {
		file := os.NewFile(uintptr(fd), "socket")
		ends[i] = must.Get(net.FileConn(file))
		file.Close()
	}
	agent := m.peer.Host
	go func() {
		if conn, from, hello, err := stream.Accept(ends[1], m.peer.identity); err == nil {
			defer conn.Close()
			if hello.Purpose != stream.DiskPush {
				agent.Serve(conn, from, hello)
				return
			}
			agent.Take(conn, from, hello, func(offered *Set) (Admit, error) {
				for i, f := range offered.Files {
					offered.Files[i].Path = m.peer.at(filepath.Base(f.Path))
				}
				return func(context.Context, func(string) string) error { return nil }, nil
			})
		}
	}()
	return stream.DialVia(ctx, func(context.Context, string, string) (net.Conn, error) { return ends[0], nil }, m.identity, to, hello)
}

func (m *machine) at(name string) string { return filepath.Join(m.Dir, name) }

func (m *machine) write(name string, data []byte) { must.Do(m.t, durable.WriteFile(m.at(name), data)) }

func (m *machine) read(name string) []byte {
	data, _ := os.ReadFile(m.at(name)) // nil stands for no such file
	return data
}

// set names some files on the machine. The first gives the set its ID. One that ends in .ro is read-only.
func (m *machine) set(names ...string) Set {
	set := Set{VM: "db", ID: cmp.Or(m.id, names[0])}
	if known, found := m.Find(set.ID); found {
		set.LabelAt = known.labelPath()
	}
	for _, name := range names {
		file, _ := describe(m.at(name), filepath.Ext(name) == ".ro") // it may be hidden, or elsewhere
		file.Path, file.ReadOnly = m.at(name), filepath.Ext(name) == ".ro"
		set.Files = append(set.Files, file)
	}
	return set
}

// A trip is one move, in the steps that a controller takes.
type trip struct {
	from, to *machine
	names    []string
	move     string
	label    handover.DiskLabel // the last that either host has shown
	sent     fleet.Bytes
	admit    Admit
}

func (m *machine) trip(names ...string) *trip {
	return &trip{from: m, to: m.peer, names: names, move: rand.Text(), admit: func(context.Context, func(string) string) error { return nil }}
}

func (p *trip) offer() (err error) {
	p.label, err = p.from.Offer(p.from.set(p.names...), p.move, p.to.name, 0)
	return err
}

func (p *trip) accept() error {
	set := p.from.set(p.names...)
	for i, name := range p.names {
		set.Files[i].Path = p.to.at(name)
	}
	return p.to.Accept(set, p.from.name, p.label, p.admit)
}

func (p *trip) send() error { return p.sendSet(p.from.set(p.names...)) }

func (p *trip) sendSet(set Set) (err error) {
	to := fleet.Host{Name: p.to.name, Addr: netip.MustParseAddr("127.0.0.1")}
	p.label, p.sent, err = p.from.Send(p.from.t.Context(), set, Order{Move: p.move, To: to})
	return err
}

func (p *trip) settle(m *machine) func() error {
	return func() (err error) {
		p.label, err = m.Settle(m.set(p.names...), m.peer.name, p.label)
		return err
	}
}

func (p *trip) steps() []func() error {
	return []func() error{p.offer, p.accept, p.send, p.settle(p.to), p.settle(p.from), p.settle(p.to)}
}

func inTurn(steps ...func() error) (err error) {
	for _, step := range steps {
		if err == nil {
			err = step()
		}
	}
	return err
}

func (p *trip) run() error { return inTurn(p.steps()...) }

// recover carries the labels back and forth, as a controller does after a fault.
func (p *trip) recover() (err error) {
	p.label, err = p.from.Show(p.from.set(p.names...))
	return cmp.Or(err, inTurn(slices.Repeat([]func() error{p.settle(p.to), p.settle(p.from)}, 2)...))
}

func randomBytes(size fleet.Bytes) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}
