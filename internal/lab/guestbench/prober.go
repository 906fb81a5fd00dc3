package guestbench

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/lab/guestbench/load"
	"github.com/tallowmere/ferry/internal/lab/topology"
	"github.com/tallowmere/ferry/internal/vm/standin/service"
)

// This file is what a client sees of a domain's move.

// A DomainMove lasts from the operator's request until its answer.
type DomainMove struct {
	Contender string        `json:"contender"`
	Began     time.Time     `json:"began"`
	Took      time.Duration `json:"took"`
	Wire      fleet.Bytes   `json:"wire"`
	Silence   time.Duration `json:"silence"`
	Noise     time.Duration `json:"noise"` // the guest's longest silence just before the move
	Lost      int           `json:"lost"`  // requests

	// These are Ferry's own word.
	Estimate time.Duration      `json:"estimate,omitzero"`
	Attempts []*ferryv1.Attempt `json:"attempts,omitzero"`
}

// DomainsTable has a row for each move, and then compares the contenders' median times.
func DomainsTable(moves []DomainMove) string {
	var text strings.Builder
	writeRows(&text, moves)
	times := map[string][]float64{}
	for _, m := range moves {
		times[m.Contender] = append(times[m.Contender], m.Took.Seconds())
	}
	virsh := median(times[Virsh])
	fmt.Fprintf(&text, "by the medians, Ferry is %.1f times as fast unprepared, and %.1f times prepared\n", virsh/median(times[Unprepared]), virsh/median(times[Prepared]))
	return text.String()
}

func median(figures []float64) float64 {
	sorted := slices.Sorted(slices.Values(figures))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func writeRows(text *strings.Builder, moves []DomainMove) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "contender\tseconds\twire\tsilence ms\tjust before\tlost\tpause ms\testimate s")
	for _, m := range moves {
		own := "\t"
		if len(m.Attempts) > 0 {
			own = fmt.Sprintf("%.1f\t%.2f", m.Attempts[len(m.Attempts)-1].Pause.GetTotal().AsDuration().Seconds()*1000, m.Estimate.Seconds())
		}
		fmt.Fprintf(table, "%s\t%.2f\t%v\t%d\t%d\t%d\t%s\n", m.Contender, m.Took.Seconds(), m.Wire, m.Silence.Milliseconds(), m.Noise.Milliseconds(), m.Lost, own)
	}
	table.Flush()
}

// A prober asks a guest every probeInterval, until it is closed. It never repeats a request.
type prober struct {
	*net.UDPConn

	mu       sync.Mutex
	requests []probe // by their IDs
}

type probe struct{ sent, answered time.Time }

func startProber(from *topology.Namespace, guest netip.Addr, op service.Op) (*prober, error) {
	p := new(prober)
	err := from.Do(func() (err error) {
		p.UDPConn, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(guest, service.Port)))
		return err
	})
	if err == nil {
		load.Widen(p.UDPConn)
		go p.ask(op)
		go p.listen()
	}
	return p, err
}

func (p *prober) ask(op service.Op) {
	message := make([]byte, service.Size)
	for range time.Tick(probeInterval) {
		p.mu.Lock()
		service.Request{ID: uint64(len(p.requests)), Op: op, Value: uint64(len(p.requests))}.Put(message)
		p.requests = append(p.requests, probe{sent: time.Now()})
		p.mu.Unlock()
		if _, err := p.Write(message); errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func (p *prober) listen() {
	for message := make([]byte, service.Size); ; {
		length, err := p.Read(message)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		p.mu.Lock()
		if reply, err := service.ParseReply(message[:length]); err == nil && reply.ID < uint64(len(p.requests)) {
			p.requests[reply.ID].answered = time.Now()
		}
		p.mu.Unlock()
	}
}

// between returns the longest time without an answer, and how many requests never got one.
func (p *prober) between(from, to time.Time) (silence time.Duration, lost int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	heard := []time.Time{from, to}
	for _, request := range p.requests {
		if request.answered.After(from) && request.answered.Before(to) {
			heard = append(heard, request.answered)
		}
		if request.answered.IsZero() && request.sent.After(from) && request.sent.Before(to) {
			lost++
		}
	}
	slices.SortFunc(heard, time.Time.Compare)
	for i := 1; i < len(heard); i++ {
		silence = max(silence, heard[i].Sub(heard[i-1]))
	}
	return silence, lost
}
