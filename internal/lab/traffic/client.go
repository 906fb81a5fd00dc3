package traffic

import (
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/lab/record"
	"github.com/tallowmere/ferry/internal/system/cores"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// Verb is the hidden verb that must call Serve.
const Verb = "lab-client"

// Serve is a client's process. It reads a Config from in, writes one byte to
// ready once every target has answered, and then follows the notices on in until
// that ends.
func Serve(in io.Reader, ready io.Writer) error {
	var config Config
	lines := json.NewDecoder(in)
	if err := lines.Decode(&config); err != nil {
		return fmt.Errorf("read the client's configuration: %w", err)
	}
	if err := pinNeighbours(config.Targets); err != nil {
		return err
	}
	socket, err := openSocket(config.Targets)
	if err != nil {
		return err
	}
	defer socket.close()
	if err := awaitFirstAnswers(socket, config.Targets); err != nil {
		return err
	}
	history, err := record.CreateHistory(config.Record, config.client())
	if err != nil {
		return err
	}

	notices := make(chan notice, maxNotices)
	go func() {
		defer close(notices)
		for n := (notice{}); lines.Decode(&n) == nil; {
			notices <- n
		}
	}()
	c := client{socket: socket, history: history, prober: config.Prober, schedule: newSchedule(config), notices: notices}
	c.run(ready)
	c.awaitLastAnswers(len(config.Targets))
	return history.Close()
}

func (c Config) client() record.Client {
	client := record.Client{Name: c.Name, Host: c.Host, Prober: c.Prober}
	for _, t := range c.Targets {
		client.VMs = append(client.VMs, t.Name)
	}
	return client
}

// awaitFirstAnswers reads from each target until it answers. Its ids count down from the
// top, so that a late answer is taken for none of the history's.
func awaitFirstAnswers(s *socket, targets []Target) error {
	answered := map[uint64]bool{}
	for start := time.Now(); ; {
		silent := ""
		for i, t := range targets {
			if id := ^uint64(i); !answered[id] {
				silent = t.Name
				s.queue(i, service.Size, service.Request{ID: id, Op: service.Read})
			}
		}
		if silent == "" {
			return nil
		}
		if time.Since(start) > firstAnswerTimeout {
			return fmt.Errorf("%s has not answered in %s", silent, firstAnswerTimeout)
		}
		s.flush()
		time.Sleep(firstAnswerPollInterval)
		s.receive(func(_ int64, reply service.Reply) { answered[reply.ID] = true })
	}
}

type client struct {
	prober  bool
	notices <-chan notice

	busy     sync.Mutex // held for a tick
	socket   *socket
	history  *record.HistoryWriter
	schedule *schedule
}

// run returns when the notices end.
//
// A real client has a machine to itself. A prober that waited for a core here would
// report a silence that no VM kept, and so would one whose core stood still, as a
// virtual machine's can for 60ms. So two real-time threads, on different cores, take turns.
func (c *client) run(ready io.Writer) {
	threads := 1
	if c.prober {
		priority.SetRealtime()
		threads = min(2, runtime.NumCPU())
	}
	runtime.GOMAXPROCS(threads + 1) // each keeps one, even as it sleeps
	start := time.Now()
	_, _ = ready.Write([]byte{'\n'}) // if the lab has gone, notices ends too

	var running sync.WaitGroup
	for thread := range threads {
		running.Go(func() {
			runtime.LockOSThread()
			pinToCores(thread, threads)
			first, period := start.Add(time.Duration(thread)*tick), time.Duration(threads)*tick
			for sleepUntil(first); c.runTick(start); {
				sleepUntil(first.Add(time.Since(first).Truncate(period) + period))
			}
		})
	}
	running.Wait()
}

// runTick does one tick's work, unless the other thread is still at its own. It
// reports whether there are more to come.
func (c *client) runTick(start time.Time) bool {
	if !c.busy.TryLock() {
		return true
	}
	defer c.busy.Unlock()
	now := time.Since(start).Truncate(tick)
	if !c.applyNotices(now) {
		return false
	}
	sent := time.Now().UnixNano()
	c.schedule.due(now, func(target, size int, write bool) { c.send(sent, target, size, write) })
	c.socket.flush()
	c.socket.receive(c.heard)
	return true
}

// awaitLastAnswers asks each target once more, and listens until all have answered. They
// answer in order, so what is missing then was lost, and is not merely late.
func (c *client) awaitLastAnswers(targets int) {
	start, awaited := time.Now(), map[uint64]bool{}
	for target := range targets {
		awaited[c.send(start.UnixNano(), target, service.Size, false)] = true
	}
	c.socket.flush()
	for waited := time.Duration(0); waited == 0 || len(awaited) > 0 && waited < lastAnswerTimeout; waited += lastAnswerPollInterval {
		time.Sleep(lastAnswerPollInterval)
		c.socket.receive(func(at int64, reply service.Reply) {
			delete(awaited, reply.ID)
			c.heard(at, reply)
		})
	}
}

// applyNotices takes the notices that are waiting, and reports whether more can come.
func (c *client) applyNotices(now time.Duration) bool {
	for {
		select {
		case n, ok := <-c.notices:
			if !ok {
				return false
			}
			c.schedule.note(now, n)
		default:
			return true
		}
	}
}

func (c *client) send(at int64, target, size int, write bool) (id uint64) {
	request := service.Request{ID: c.history.Sent(at, target, write), Op: service.Read}
	if write {
		request.Op, request.Value = service.Add, 1
	}
	c.socket.queue(target, size, request)
	return request.ID
}

func (c *client) heard(at int64, reply service.Reply) {
	kept := record.Reply{At: at, Value: reply.Value}
	if c.prober {
		kept.Done, kept.Due, kept.Stalled = reply.Done, reply.Due, reply.Stalled
	}
	c.history.Heard(reply.ID, kept)
}

// sleepUntil does not tell Go's scheduler, whose timers are a millisecond coarse,
// and which would wake other threads at every tick.
func sleepUntil(t time.Time) {
	for left := time.Until(t); left > 0; left = time.Until(t) {
		span := unix.NsecToTimespec(int64(left))
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0) // a signal ends it early
	}
}

// pinToCores confines the calling thread to one of so many parts of its cores.
func pinToCores(part, parts int) {
	all := cores.Of(0)
	cores.Pin(0, all[part*len(all)/parts:(part+1)*len(all)/parts])
}
