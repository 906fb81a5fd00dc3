package test

import (
	encoding "encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/network/guesttap/guesttaptest"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/guestfile"
	"github.com/tallowmere/ferry/internal/vm/ipc"
	"github.com/tallowmere/ferry/internal/vm/keeper"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// Each pause comes while the guest's receive ring is full, and is freeing. Every request adds
// one to a register, so a reply shows at once whether a frame was lost or came twice.
func TestAGuestWithAFullRingGetsEveryFrameOnce(t *testing.T) {
	t.Parallel()
	const pauses, movesEvery, burst = 24, 6, 1500 // the ring takes 1,024
	for _, queues := range []int{0, 2} {          // the NIC of an earlier Ferry, and one with several queues
		t.Run(fmt.Sprint("queues=", queues), func(t *testing.T) {
			reserve(t, 2, fleet.GiB)
			c := newFrameClient(t, func(g *fleet.Guest) { g.NetQueues = queues })
			for pause := 1; pause <= pauses; pause++ {
				next := c.running
				if pause%movesEvery == 0 {
					next = c.launch(true)
				}
				must.Do(t, c.running.Throttle(0.9*rand.Float64(), time.Hour))
				c.add(burst)
				time.Sleep(rand.N(5 * time.Millisecond))
				for !must.Get(c.running.PreparePause(time.Minute)) {
				}
				must.Do(t, c.running.Pause(time.Hour))
				c.add(10)
				if next != c.running {
					c.handOver(next)
				}
				must.Do(t, next.Resume(nil))
				c.awaitReplies(c.sent - burst/2)
			}
			c.awaitReplies(c.sent)
		})
	}
}

// A frameClient plays the agents, the forwarders and a client of one guest.
type frameClient struct {
	*testing.T
	dir            string
	spec           fleet.Spec
	running        *wiredCopy
	sent, answered uint64          // every request up to answered has had its reply
	early          map[uint64]bool // the replies that have overtaken another
}

type wiredCopy struct {
	*keeper.Copy
	wire int
}

var frameClientNIC = fleet.NIC{MAC: fleet.MAC{2, 0, 0, 0, 0, 2}, IP: netip.MustParseAddr("100.64.0.2")}

// newFrameClient returns once the guest answers.
func newFrameClient(t *testing.T, configure func(*fleet.Guest)) *frameClient {
	c := &frameClient{T: t, early: map[uint64]bool{}, dir: must.Get(os.MkdirTemp(workDir, "frames-"))}
	t.Cleanup(func() { os.RemoveAll(c.dir) })
	// The client cannot answer ARP while it waits for a pause, and a guest that gets no answer drops its own replies.
	knowsTheClient := fmt.Sprint("arp -s ", frameClientNIC.IP, " ", frameClientNIC.MAC)
	image := must.Get(linux.Recipe{Ferry: binary(t), Script: knowsTheClient}.Build(filepath.Join(c.dir, "initrd")))
	c.spec = diskGuestSpec(image)
	c.spec.Memory = linux.MinMemory
	c.spec.Guest = image.Guest("linux", fleet.Workload{})
	c.spec.Guest.Accelerator = fleet.TCG
	configure(&c.spec.Guest)
	c.running = c.launch(false)
	for deadline := time.Now().Add(writerTimeout); ; {
		c.send(service.Request{Op: service.Read})
		if _, ok := c.receive(100 * time.Millisecond); ok {
			return c
		}
		if time.Now().After(deadline) {
			t.Fatal("the guest has not booted")
		}
	}
}

func (c *frameClient) launch(staged bool) *wiredCopy {
	port, wire := guesttaptest.NewPort(c)
	defer port.Close()
	vm := must.Get(keeper.Launch(c.Context(), keeper.Config{Dir: c.dir, GuestDirs: guestfile.Anywhere}, c.spec, nil, port, staged))
	c.Cleanup(func() { vm.Destroy(); vm.Close(); unix.Close(wire) })
	return &wiredCopy{vm, wire}
}

func (c *frameClient) handOver(next *wiredCopy) {
	source := c.running
	devices := must.Get(source.SaveDevices())
	must.Do(c, errors.Join(source.Release(nil), next.Memory().Clear(), next.Memory().Fill(0, dump(c.T, source.Copy)), next.LoadDevices(devices)))
	for c.checkReply(0) {
	}
	for _, frame := range guesttaptest.Waiting(source.TAP()) {
		must.Get(unix.Write(next.wire, frame))
	}
	must.Do(c, source.Destroy())
	c.running = next
}

func (c *frameClient) add(count int) {
	for range count {
		c.sent++
		c.send(service.Request{ID: c.sent, Op: service.Add, Value: 1})
	}
}

func (c *frameClient) awaitReplies(count uint64) {
	for c.answered < count {
		if !c.checkReply(time.Minute) {
			c.Fatalf("request %d of %d has no reply", c.answered+1, c.sent)
		}
	}
}

// checkReply reports whether a reply came in that time. The guest must get the requests in order, but its replies
// can overtake each other: each waits in the kernel's queue for whichever CPU QEMU was then running on.
func (c *frameClient) checkReply(wait time.Duration) bool {
	reply, ok := c.receive(wait)
	if ok && reply.ID != 0 { // which was sent while the guest booted
		if reply.Value != reply.ID || reply.ID > c.sent {
			c.Fatalf("at request %d of %d, the guest has counted %d", reply.ID, c.sent, reply.Value)
		}
		if reply.ID <= c.answered || c.early[reply.ID] {
			c.Fatalf("request %d has a second reply", reply.ID)
		}
		for c.early[reply.ID] = true; c.early[c.answered+1]; c.answered++ {
			delete(c.early, c.answered+1)
		}
	}
	return ok
}

func (c *frameClient) send(request service.Request) {
	ip := slices.Concat([]byte{0x45, 0, 0, 28 + service.Size, 0, 0, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, frameClientNIC.IP.AsSlice(), c.spec.IP.AsSlice())
	var sum int
	for word := range slices.Chunk(ip, 2) {
		sum += int(encoding.BigEndian.Uint16(word))
	}
	encoding.BigEndian.PutUint16(ip[10:], ^uint16(sum+sum>>16))
	udp := make([]byte, 8+service.Size)
	copy(udp, []byte{0, 7, service.Port >> 8, service.Port & 0xff, 0, 8 + service.Size})
	request.Put(udp[8:])
	must.Get(unix.Write(c.running.wire, slices.Concat(c.spec.MAC[:], frameClientNIC.MAC[:], []byte{8, 0}, ip, udp)))
}

// receive waits for a reply.
func (c *frameClient) receive(wait time.Duration) (service.Reply, bool) {
	frame := make([]byte, 128)
	for deadline := time.Now().Add(wait); ipc.Await(c.running.wire, deadline); {
		n := must.Get(unix.Read(c.running.wire, frame))
		if reply, err := service.ParseReply(frame[min(42, n):n]); err == nil {
			return reply, true
		}
	}
	return service.Reply{}, false
}
