package session

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/tallowmere/ferry/internal/network/dscp"
	"github.com/tallowmere/ferry/internal/network/evpn"
)

// Dial opens a session from local.ID, inside TLS unless secure is nil. It ends
// with ctx at the latest.
func Dial(ctx context.Context, local evpn.Speaker, to netip.AddrPort, secure *tls.Config) (*Session, error) {
	tcp, err := connect(ctx, local.ID, to, connectTimeout)
	if err != nil {
		return nil, err
	}
	return Initiate(ctx, local, tcp, secure)
}

func connect(ctx context.Context, from netip.Addr, to netip.AddrPort, timeout time.Duration) (*net.TCPConn, error) {
	dialer := net.Dialer{Timeout: timeout, KeepAlive: -1, Control: dscp.Mark}
	dialer.SetMultipathTCP(false)
	tcp, err := dialer.DialTCP(ctx, "tcp4", netip.AddrPortFrom(from, 0), to)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	return tcp, nil
}

// A Redialer is Dial for a caller that tries one peer again and again. Each attempt is as quick, but
// one at a time is left running for a later call, so that a session opens over a long round trip too.
// The zero Redialer is ready, and only one goroutine may use it.
type Redialer struct {
	patient chan *net.TCPConn // of the attempt that is running; nil is its failure
	giveUp  context.CancelFunc
}

// Dial is the function of that name.
func (d *Redialer) Dial(ctx context.Context, local evpn.Speaker, to netip.AddrPort, secure *tls.Config) (*Session, error) {
	select {
	case tcp := <-d.patient:
		if d.forget(); tcp != nil {
			return Initiate(ctx, local, tcp, secure)
		}
	default:
	}
	began := time.Now()
	tcp, err := connect(ctx, local.ID, to, connectTimeout)
	if err == nil {
		d.forget()
		return Initiate(ctx, local, tcp, secure)
	}
	if d.patient == nil && time.Since(began) >= connectTimeout {
		d.connectPatiently(ctx, local.ID, to)
	}
	return nil, err
}

func (d *Redialer) connectPatiently(ctx context.Context, from netip.Addr, to netip.AddrPort) {
	ctx, d.giveUp = context.WithCancel(ctx)
	result := make(chan *net.TCPConn)
	d.patient = result
	go func() {
		tcp, _ := connect(ctx, from, to, patientConnectTimeout) // the quick attempts report why
		select {
		case result <- tcp:
		case <-ctx.Done():
			if tcp != nil {
				tcp.Close()
			}
		}
	}()
}

func (d *Redialer) forget() {
	if d.patient != nil {
		d.giveUp()
		d.patient = nil
	}
}
