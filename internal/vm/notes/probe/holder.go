package probe

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
	"github.com/tallowmere/ferry/internal/vm/ipc"
)

// The kernel takes about 150 ms to remove each uprobe, and a process that dies removes its own one
// by one, while its sockets stay open. An agent with many VMs would take seconds to die. So a child, the
// holder, owns the uprobes. It ends when its parent has gone or needs it no more.

// HolderName is the first word of a holder's command line.
const HolderName = "ferry-disk-probes"

// holderTimeout is how long a holder may take to attach a probe. It is a guess.
const holderTimeout = time.Minute

// An order attaches a probe, and comes with the eBPF program and the hypervisor's. The answer is an
// error's text, or empty. An order with no Pid removes that probe, and is not answered.
type order struct {
	Probe int
	Pid   int
	Sites []uint64
}

func init() {
	if os.Args[0] != HolderName {
		return
	}
	priority.ResetProcess(os.Getpid())
	parent, links := ipc.New(os.Stdin), map[int][]link.Link{}
	for {
		var o order
		files, err := parent.Receive(&o)
		if err != nil {
			os.Exit(0)
		}
		if o.Pid == 0 {
			go closeLinks(links[o.Probe])
			delete(links, o.Probe)
			continue
		}
		answer := ""
		if links[o.Probe], err = o.attach(files); err != nil {
			answer = err.Error()
		}
		ipc.CloseAll(files)
		_ = parent.Send(answer) // the parent may have gone
	}
}

func (o order) attach(files []*os.File) (links []link.Link, _ error) {
	if len(files) != 2 {
		return nil, fmt.Errorf("received %d files of 2", len(files))
	}
	own, err := unix.Dup(int(files[0].Fd()))
	if err != nil {
		return nil, err
	}
	program, err := ebpf.NewProgramFromFD(own)
	if err != nil {
		return nil, err
	}
	defer program.Close()
	executable, err := link.OpenExecutable(fmt.Sprint("/proc/self/fd/", files[1].Fd()))
	if err != nil {
		return nil, err
	}
	for _, site := range o.Sites {
		attached, err := executable.Uprobe("ferry_notes", program, &link.UprobeOptions{Address: site, PID: o.Pid})
		if err != nil {
			closeLinks(links)
			return nil, err
		}
		links = append(links, attached)
	}
	return links, nil
}

func closeLinks(links []link.Link) {
	for _, l := range links {
		l.Close()
	}
}

// A holder is the parent's end.
type holder struct {
	conn   *ipc.Conn
	ended  chan struct{}
	orders int // numbers the probes
	probes int // that have not been released
}

var (
	holders sync.Mutex // held for all that is said to any holder
	current *holder    // or nil
)

// A held probe is one that a holder has attached.
type held struct {
	*holder
	number int
}

func hold(program *Program, pid int, code *ebpf.Program) (*held, error) {
	holders.Lock()
	defer holders.Unlock()
	if current == nil || current.check() != nil {
		started, err := startHolder()
		if err != nil {
			return nil, fmt.Errorf("start a process to hold the probe: %w", err)
		}
		current = started
	}
	current.orders++
	current.probes++
	h := &held{current, current.orders}
	if err := h.attach(program, pid, code); err != nil {
		h.releaseLocked()
		return nil, fmt.Errorf("attach the probe to process %d: %w (the kernel needs CONFIG_UPROBE_EVENTS)", pid, err)
	}
	return h, nil
}

func startHolder() (*holder, error) {
	conn, theirs, err := ipc.Pair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd := hypervisor.Self(HolderName, "")
	cmd.Args, cmd.Stdin, cmd.Env = cmd.Args[:1], theirs, []string{"GOMAXPROCS=2"}
	if err := cmd.Start(); err != nil {
		conn.Close()
		return nil, err
	}
	h := &holder{conn: conn, ended: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // its probes are gone, whatever the reason
		close(h.ended)
	}()
	return h, nil
}

func (h *held) attach(program *Program, pid int, code *ebpf.Program) error {
	fd, err := unix.FcntlInt(uintptr(code.FD()), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), "probe")
	defer file.Close()
	if err := h.conn.Send(order{h.number, pid, program.sites}, file, program.file); err != nil {
		return err
	}
	if !ipc.AwaitFor(h.conn.Fd(), holderTimeout) {
		h.conn.Shutdown() // a late answer must not be taken for the next order's
		current = nil
		return fmt.Errorf("no answer in %v", holderTimeout)
	}
	var refusal string
	if _, err := h.conn.Receive(&refusal); err != nil || refusal == "" {
		return err
	}
	return errors.New(refusal)
}

func (h *holder) check() error {
	select {
	case <-h.ended:
		return ErrDetached
	default:
		return nil
	}
}

func (h *held) release() {
	holders.Lock()
	defer holders.Unlock()
	h.releaseLocked()
}

func (h *held) releaseLocked() {
	if h.probes--; h.probes > 0 {
		_ = h.conn.Send(order{Probe: h.number}) // a holder that has died holds nothing
		return
	}
	h.conn.Close()
	if current == h.holder {
		current = nil
	}
}
