package pages

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/memory"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

var testKeys = keyed.NewKeys()

func standin(size fleet.Bytes, workload fleet.Workload) fleet.Spec {
	nic := fleet.NIC{MAC: fleet.MAC{2}, IP: netip.MustParseAddr("100.64.0.1")}
	return fleet.Spec{Name: "db-0", NIC: nic, Memory: size, Hypervisor: fleet.Standin, Workload: workload}
}

func launch(t testing.TB, spec fleet.Spec, staged bool) *keeper.Copy {
	vm, _ := launchWired(t, spec, staged)
	return vm
}

// launchWired starts a real keeper and stand-in, with a socket for a TAP.
func launchWired(t testing.TB, spec fleet.Spec, staged bool) (vm *keeper.Copy, wire int) {
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	tap := os.NewFile(uintptr(ends[1]), "tap")
	defer tap.Close()
	dir := must.Get(os.MkdirTemp("", "pages"))
	vm = must.Get(keeper.Launch(t.Context(), keeper.Config{Dir: dir}, spec, nil, tap, staged))
	t.Cleanup(func() {
		vm.Destroy()
		<-vm.Gone()
		vm.Close()
		unix.Close(ends[0])
		os.RemoveAll(dir)
	})
	return vm, ends[0]
}

// givenUp asks a VM how much of its writing it has had no time for.
func givenUp(vm *keeper.Copy, wire int) fleet.Bytes {
	spec, frame := vm.Spec(), make([]byte, 42+service.Size)
	copy(frame, spec.MAC[:])
	copy(frame[12:], []byte{8, 0, 0x45, 0, 0, 28 + service.Size, 0, 0, 0, 0, 64, unix.IPPROTO_UDP})
	copy(frame[30:], spec.IP.AsSlice())
	binary.BigEndian.PutUint16(frame[36:], service.Port)
	service.Request{Op: service.Read}.Put(frame[42:])
	must.Get(unix.Write(wire, frame))
	must.Get(unix.Read(wire, frame))
	reply := must.Get(service.ParseReply(frame[42:]))
	return fleet.Bytes(reply.Due-reply.Done) * page
}

type plain struct{ io.ReadWriter }

func (plain) Flush() error          { return nil }
func (plain) Format() format.Format { return format.Known }

// A pair is a running VM and a staged copy, joined by channels.
type pair struct {
	from, to *keeper.Copy
	tracker  *memory.Tracker
	sender   *Sender
	receiver *Receiver
}

func join(t *testing.T, spec fleet.Spec) *pair {
	p := &pair{from: launch(t, spec, false), to: launch(t, spec, true)}
	p.connect(t, NewReceiver(NewMemorySink(p.to.Memory()), testKeys, usualChannels), testKeys)
	return p
}

// connect begins an attempt.
func (p *pair) connect(t *testing.T, receiver *Receiver, keys keyed.Keys) {
	p.tracker = must.Get(memory.Track(p.from.Memory()))
	t.Cleanup(p.tracker.Close)
	p.receiver = receiver
	p.sender = NewSender(p.from.Memory(), p.tracker, keys, dial(t, receiver, usualChannels))
	p.sender.Compress(compress.NewBudget(1))
	p.sender.scanners = 3 * usualChannels // as for a large VM
	p.sender.Limit(2 * fleet.Gbit)
}

// dial opens channels to a receiver over loopback.
func dial(t testing.TB, receiver *Receiver, count int) (channels []Conn) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for range count {
		near, far := must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
		t.Cleanup(func() { near.Close(); far.Close() })
		go func() {
			receiver.Serve(plain{far})
			far.Close()
		}()
		channels = append(channels, plain{near})
	}
	return channels
}

// move copies the VM, and leaves both copies stopped. It calls paused before the
// last pass, and returns the digest of what landed.
func (p *pair) move(t *testing.T, paused func()) uint64 {
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	p.sender.UseDeltas(8 * fleet.MiB)
	defer p.sender.Close()
	for range 3 {
		must.Do(t, p.sender.Hot(t.Context()))
		must.Do(t, p.sender.WaitAcked(1))
	}
	must.Do(t, p.from.Pause(time.Hour))
	paused()
	must.Do(t, p.sender.Last(t.Context()))
	return must.Get(p.receiver.Seal(p.sender.Passes()))
}

func differentPages(t *testing.T, a, b memory.Region) (n int) {
	x, y := make([]byte, page), make([]byte, page)
	for i := range a.Pages() {
		must.Do(t, a.Read(i, x))
		must.Do(t, b.Read(i, y))
		if !bytes.Equal(x, y) {
			n++
		}
	}
	return n
}

func TestEveryByteOfBothCopiesIsTheSame(t *testing.T) {
	const fast = 900 * fleet.MBps
	tests := map[string]fleet.Spec{
		"900MB/s everywhere":          standin(256*fleet.MiB, fleet.Workload{Dirty: fleet.Dirty{Rate: fast}}),
		"900MB/s in sequence":         standin(64*fleet.MiB, fleet.Workload{Dirty: fleet.Dirty{Rate: fast, Pattern: fleet.Sequential}}),
		"small writes into holes":     standin(64*fleet.MiB, fleet.Workload{Fill: fleet.Fill{Zero: 0.6, Text: 0.3}, Dirty: fleet.Dirty{Rate: fast, Pattern: fleet.Zipf, BytesPerPage: 16, Drift: 20 * time.Millisecond}}),
		"text":                        standin(64*fleet.MiB, fleet.Workload{Fill: fleet.Fill{Text: 1}, Dirty: fleet.Dirty{Rate: 100 * fleet.MBps, BytesPerPage: 64}}),
		"fewer stripes than channels": standin(4*fleet.MiB+3*page, fleet.Workload{}),
	}
	for name, spec := range tests {
		t.Run(name, func(t *testing.T) {
			p := join(t, spec)
			landed := p.move(t, func() {})
			if n := differentPages(t, p.from.Memory(), p.to.Memory()); n > 0 {
				t.Errorf("%d pages differ", n)
			}
			if frozen := must.Get(Digest(t.Context(), p.from.Memory(), testKeys.Check, usualChannels)); frozen != landed || p.sender.Digest() != landed {
				t.Errorf("digests: frozen %x, sent %x, landed %x", frozen, p.sender.Digest(), landed)
			}
		})
	}
}

func TestOnlyTheWholeMemoryCheckSeesALostPage(t *testing.T) {
	p := join(t, standin(16*fleet.MiB, fleet.Workload{}))
	landed := p.move(t, func() {
		// A write through the file is one that tracking cannot see.
		must.Get(p.from.Memory().File.WriteAt(bytes.Repeat([]byte{7}, page), 1000*page))
	})
	if p.sender.Digest() != landed {
		t.Error("the digests before the commit differ")
	}
	if must.Get(Digest(t.Context(), p.from.Memory(), testKeys.Check, usualChannels)) == landed {
		t.Error("the whole-memory check saw nothing")
	}
}

func TestZerosAreNotSentAndStayHoles(t *testing.T) {
	p := join(t, standin(64*fleet.MiB, fleet.Workload{Fill: fleet.Fill{Zero: 0.75}}))
	p.move(t, func() {})
	if sent, held := p.sender.Sent(), must.Get(p.to.Memory().Allocated()); sent > 18*fleet.MiB || held > 18*fleet.MiB {
		t.Errorf("of 16MiB that is not zeros, %v was sent and %v is held", sent, held)
	}
}

func TestProfileTellsAWriterFromASleeper(t *testing.T) {
	written := func(vm *keeper.Copy) fleet.Bytes {
		tracker := must.Get(memory.Track(vm.Memory()))
		defer tracker.Close()
		return must.Get(Profile(vm.Memory(), tracker)).Written(time.Minute)
	}
	sleeper := launch(t, standin(32*fleet.MiB, fleet.Workload{}), false)
	if got := written(sleeper); got > fleet.MiB {
		t.Errorf("a VM that sleeps writes %v", got)
	}

	// A writer that gets no CPU is a sleeper too. Only its own count excuses a miss.
	const rate = 900 * fleet.MBps
	writer, wire := launchWired(t, standin(32*fleet.MiB, fleet.Workload{Dirty: fleet.Dirty{Rate: rate, WorkingSet: 0.5}}), false)
	for deadline := time.Now().Add(time.Minute); ; {
		before := givenUp(writer, wire)
		got := written(writer)
		if got >= 8*fleet.MiB {
			return
		}
		if lost := givenUp(writer, wire) - before; lost < rate.In(20*time.Millisecond) || time.Now().After(deadline) {
			t.Fatalf("a VM with a working set of 16MiB writes %v, and has given up %v", got, lost)
		}
	}
}

func TestEncoder(t *testing.T) {
	random := make([]byte, page)
	rand.NewChaCha8([32]byte{}).Read(random)
	touched := append(bytes.Repeat([]byte{1}, 100), random[100:]...)
	var e encoder
	e.startCache(page)
	defer e.dropCache()
	for _, test := range []struct {
		story string
		index uint32
		data  []byte
		want  encoding
	}{
		{"random bytes go as they are", 1, random, raw},
		{"a small change to them is a delta", 1, touched, delta},
		{"a page beyond the cache", 2, random, raw},
		{"goes whole again", 2, touched, raw},
	} {
		if got, _ := e.encode(test.index, test.data); got != test.want {
			t.Errorf("%s: encoding %d, want %d", test.story, got, test.want)
		}
	}
}

func batchOf(index ...uint32) []byte {
	b := binary.BigEndian.AppendUint32(nil, uint32(len(index)))
	for _, i := range index {
		b = binary.BigEndian.AppendUint64(b, uint64(i)<<32|page)
	}
	return append(b, bytes.Repeat([]byte{1}, len(index)*page)...)
}

func framed(batches []byte) []byte { return slices.Concat(compress.Plain(batches)...) }

func serve(r *Receiver, stream []byte) error { return serveFrames(r, framed(stream)) }

func serveFrames(r *Receiver, frames []byte) error {
	return r.Serve(plain{struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(frames), io.Discard}})
}

func TestASealedCopyTakesNoMorePages(t *testing.T) {
	region := launch(t, standin(4*fleet.MiB, fleet.Workload{}), true).Memory()
	r := NewReceiver(NewMemorySink(region), testKeys, 1)
	near, far := net.Pipe()
	served := make(chan error)
	go func() { served <- r.Serve(plain{far}) }()
	near.Write(framed(batchOf()))
	near.Read(make([]byte, 1))
	must.Get(r.Seal(1))
	near.Write(framed(batchOf(5)))
	go io.Copy(io.Discard, near)
	if <-served == nil || must.Get(region.Allocated()) > 0 {
		t.Error("a page was stored after the seal")
	}
}

// Whatever a channel carries, it ends in an error, and the digest is true.
func FuzzReceiver(f *testing.F) {
	f.Add(append(batchOf(0, 1, 9), batchOf(1)...))
	f.Add(batchOf(1 << 20))
	f.Add(batchOf(3, 3))
	f.Add(batchOf(2)[:100])
	small := s2.Encode(nil, bytes.Repeat([]byte("text"), page/4))
	f.Add(append([]byte{0, 0, 0, 1, 0, 0, 0, 7, 0, byte(delta), 0, byte(len(small))}, small...))
	f.Add([]byte{255, 255, 255, 255})
	f.Add(append(batchOf(7), 0, 0, 0, 1, 0, 0, 0, 7, 0, byte(patched), 0, 2, 0, 0))
	f.Add(append(batchOf(7), requestOf(blockHashesRequest, 7, 8, 1024)...))
	f.Add(append(requestOf(sumRequest, 0, 1024), requestOf(sumRequest, 9, 3)...))
	f.Add(append(batchOf(7), requestOf(checkHashesRequest, 0, 1024)...))
	f.Add(slices.Concat(requestOf(fullBlocksRequest, 0, 512, 512, 1024), batchOf(511, 512), batchOf()))
	region := launch(f, standin(4*fleet.MiB, fleet.Workload{}), true).Memory()
	f.Fuzz(func(t *testing.T, stream []byte) {
		must.Do(t, region.Clear())
		r := NewReceiver(NewMemorySink(region), testKeys, 1)
		if serve(r, stream) == nil {
			t.Error("the channel ended without an error")
		}
		if whole := must.Get(Digest(t.Context(), region, testKeys.Check, usualChannels)); whole != r.staged.digest.value() {
			t.Errorf("the memory has digest %x, and the receiver says %x", whole, r.staged.digest.value())
		}
	})
}

func TestChannelsFollowMemoryPathAndCores(t *testing.T) {
	tests := []struct {
		name        string
		size        fleet.Bytes
		path        fleet.Rate
		cores, want int
	}{
		{"a usual VM", 4 * fleet.GiB, 10 * fleet.Gbit, 32, 4},
		{"a large VM", 32 * fleet.GiB, 10 * fleet.Gbit, 32, 16},
		{"a fast path", 4 * fleet.GiB, 50 * fleet.Gbit, 32, 8},
		{"a small VM on a fast path", 64 * fleet.MiB, 50 * fleet.Gbit, 32, 4},
		{"a fast path from a small host", 4 * fleet.GiB, 100 * fleet.Gbit, 16, 8},
		{"a host with two cores", 4 * fleet.GiB, 100 * fleet.Gbit, 2, 2},
		{"more than a destination accepts", 4 * fleet.GiB, 400 * fleet.Gbit, 256, MaxChannels},
		{"a path with no limit", 4 * fleet.GiB, fleet.Rate(math.Inf(1)), 32, 16},
	}
	for _, tt := range tests {
		if got := channelsFor(tt.size, tt.path, tt.cores); got != tt.want {
			t.Errorf("%s gets %d channels, want %d", tt.name, got, tt.want)
		}
	}
}
