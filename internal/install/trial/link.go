package trial

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// A Path leads from one host to another.
type Path struct{ From, To netip.Addr }

// sink discards what the path's first host sends, until the process ends. It closes each
// connection once it has read the whole of it.
func sink(path Path) error {
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(netip.AddrPortFrom(path.To, fleet.TrialPort)))
	if err != nil {
		return fmt.Errorf("%w; wait for any other trial on this host to end", err)
	}
	go func() {
		for {
			conn, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				if conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap() == path.From {
					// Hiding the fast paths of io.Copy makes it use this large buffer.
					_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{conn}, make([]byte, fleet.MiB)) // the sender notices a failure
				}
			}()
		}
	}()
	return nil
}

// flood sends to a sink as fast as the path allows, and returns the rate at which that arrived.
func flood(path Path) (fleet.Rate, error) {
	sent := make([]*fleet.Bytes, floodStreams)
	for i := range sent {
		sent[i] = new(fleet.Bytes)
	}
	began := time.Now()
	if err := wait.Each(sent, func(sent *fleet.Bytes) error { return floodOne(path, sent) }); err != nil {
		return 0, fmt.Errorf("measure the link: %w (TCP port %d must be open between hosts)", err, fleet.TrialPort)
	}
	var total fleet.Bytes
	for _, bytes := range sent {
		total += *bytes
	}
	return total.Per(time.Since(began)), nil
}

func floodOne(path Path, sent *fleet.Bytes) error {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: path.From.AsSlice()}, Timeout: time.Minute}).Dial("tcp4", netip.AddrPortFrom(path.To, fleet.TrialPort).String())
	if err != nil {
		return err
	}
	defer conn.Close()
	// Switches that honour the mark let tenants' packets pass the flood.
	if err := errors.Join(ipv4.NewConn(conn).SetTOS(int(stream.Bulk)), conn.SetDeadline(time.Now().Add(answerTimeout))); err != nil {
		return err
	}
	chunk := make([]byte, 256*fleet.KiB)
	for began := time.Now(); time.Since(began) < floodTime; {
		n, err := conn.Write(chunk)
		if err != nil {
			return err
		}
		*sent += fleet.Bytes(n)
	}
	if err := conn.(*net.TCPConn).CloseWrite(); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, conn) // until the sink has it all
	return err
}
