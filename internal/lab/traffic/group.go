package traffic

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"

	"github.com/tallowmere/ferry/internal/move/trace"
)

// A Group is the clients of one machine, as the lab sees them. The zero Group is
// empty, and it is safe for concurrent use.
type Group struct {
	mu      sync.Mutex
	clients []*process
	moving  map[string]string // the move that is copying, by VM
}

type process struct {
	Config
	cmd  *exec.Cmd
	in   io.WriteCloser
	said strings.Builder // on its standard error
}

// Start runs a client, and returns once all its VMs have answered it. The
// command must call Serve, and start must start it on the client's network.
func (g *Group) Start(config Config, cmd *exec.Cmd, start func(*exec.Cmd) error) error {
	p := &process{Config: config, cmd: cmd}
	cmd.Stderr = &p.said
	var inErr error
	p.in, inErr = cmd.StdinPipe()
	ready, outErr := cmd.StdoutPipe()
	err := errors.Join(inErr, outErr)
	if err == nil {
		err = start(cmd)
	}
	if err != nil {
		return fmt.Errorf("start a client on %s: %w", config.Host, err)
	}
	p.tell(config)
	if _, err := ready.Read(make([]byte, 1)); err != nil {
		return cmp.Or(p.wait(), fmt.Errorf("start a client on %s: the client ended before it was ready", config.Host))
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.clients = append(g.clients, p)
	return nil
}

// Observe has a VM probed every millisecond from when its move begins to copy
// until a second after the move's end, except while a prepared move waits. It is to be given every event.
func (g *Group) Observe(e trace.Event) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case e.Phase == trace.Copying || e.Phase == trace.CatchingUp:
		if g.moving == nil {
			g.moving = map[string]string{}
		}
		g.moving[e.VM] = e.Move.ID
		g.tellProbers(notice{e.VM, true})
	case (e.Phase == trace.Ended || e.Phase == trace.Prepared) && g.moving[e.VM] == e.Move.ID: // else a later move has overtaken it
		delete(g.moving, e.VM)
		g.tellProbers(notice{e.VM, false})
	}
}

func (g *Group) tellProbers(n notice) {
	for _, p := range g.clients {
		if p.Prober {
			p.tell(n)
		}
	}
}

// Stop ends the clients, and returns once their histories are whole.
func (g *Group) Stop() error {
	g.mu.Lock()
	clients := g.clients
	g.clients = nil
	g.mu.Unlock()

	for _, p := range clients {
		p.in.Close()
	}
	var err error
	for _, p := range clients {
		err = errors.Join(err, p.wait())
	}
	return err
}

// tell leaves it to wait to report a client that has died.
func (p *process) tell(message any) { _ = json.NewEncoder(p.in).Encode(message) }

func (p *process) wait() error {
	if err := p.cmd.Wait(); err != nil {
		return fmt.Errorf("the client of %s on %s: %w: %s", p.Tenant, p.Host, err, strings.TrimSpace(p.said.String()))
	}
	return nil
}
