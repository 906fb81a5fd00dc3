// Package liveness finds out whether other hosts' kernels answer, whatever their agents do.
//
// It opens TCP connections to a port on which nothing usually listens. A kernel that runs refuses
// them, and that refusal is the answer. A frozen agent's own port would fill its backlog, and then
// fall silent.
package liveness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/wait"
)

const (
	// Window is how long a probe waits for answers. It is a guess.
	Window = 2 * time.Second

	// MostTries is how many connections a silent host is offered, in the first half of the window. If half
	// of all packets are lost each way, all their first packets fail one time in a hundred.
	MostTries = 16
)

// Probe reports, for each address, whether a kernel answered there. It takes Window. It fails if
// this host could not send, since silence would then prove nothing.
func Probe(ctx context.Context, from netip.Addr, addrs []netip.Addr, tries int) ([]bool, error) {
	window, cancel := context.WithTimeout(ctx, Window)
	defer cancel()
	heard := make([]atomic.Bool, len(addrs))
	var dials errgroup.Group
	for range tries {
		for i, addr := range addrs {
			if !heard[i].Load() {
				dials.Go(func() error { return dial(window, from, addr, &heard[i]) })
			}
		}
		wait.For(window, Window/2/time.Duration(tries))
	}
	<-window.Done()
	err := dials.Wait()
	answered := make([]bool, len(addrs))
	for i := range heard {
		answered[i] = heard[i].Load()
	}
	return answered, errors.Join(err, ctx.Err())
}

func dial(ctx context.Context, from, to netip.Addr, heard *atomic.Bool) error {
	conn, err := new(net.Dialer).DialTCP(ctx, "tcp4", netip.AddrPortFrom(from, 0), netip.AddrPortFrom(to, fleet.TrialPort))
	switch {
	case err == nil:
		heard.Store(true)
		conn.Close()
	case errors.Is(err, syscall.ECONNREFUSED):
		heard.Store(true)
	case !os.IsTimeout(err) && !errors.Is(err, syscall.EHOSTUNREACH) && !errors.Is(err, syscall.ENETUNREACH):
		return fmt.Errorf("probe %s: %w", to, err)
	}
	return nil
}
