package reflector

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"sort"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/system/wait"
)

// Lag makes the reflector with that LagSocket send its updates late: by so much,
// and for each peer by up to jitter more. It lasts until it is closed. It is for
// rehearsals, and can be asked for only on the reflector's own machine.
func Lag(socket string, by, jitter time.Duration) (io.Closer, error) {
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return nil, fmt.Errorf("lag a reflector: %w (it needs --lag-socket)", err)
	}
	err = json.NewEncoder(conn).Encode(delay{by, jitter})
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("lag the reflector at %s: %w", socket, err)
	}
	return conn, nil
}

type delay struct{ By, Jitter time.Duration }

func (d delay) of(jitterShare float64) time.Duration {
	return d.By + time.Duration(jitterShare*float64(d.Jitter))
}

// A lag remembers when the log reached each place.
type lag struct {
	delay

	mu    sync.RWMutex
	marks []mark // the first is long past
}

type mark struct {
	at    time.Time
	place uint64
}

func (l *lag) note(now time.Time, place uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.marks) > 1 && now.Sub(l.marks[1].at) > l.of(1) {
		l.marks = l.marks[1:]
	}
	l.marks = append(l.marks, mark{now, place})
}

// due is the place up to which a peer may be sent the log.
func (l *lag) due(now time.Time, jitterShare float64) uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	then := now.Add(-l.of(jitterShare))
	later := l.marks[1:]
	return l.marks[sort.Search(len(later), func(i int) bool { return later[i].at.After(then) })].place
}

func (r *Reflector) serveLag(ctx context.Context) error {
	if r.config.LagSocket == "" {
		return nil
	}
	os.Remove(r.config.LagSocket)
	listener, err := net.Listen("unix", r.config.LagSocket)
	if err == nil {
		context.AfterFunc(ctx, func() { listener.Close() })
		err = os.Chmod(r.config.LagSocket, 0o600)
	}
	if err != nil {
		return fmt.Errorf("open --lag-socket: %w", err)
	}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return nil
		}
		go r.lagWhileOpen(ctx, conn)
	}
}

func (r *Reflector) lagWhileOpen(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	l := new(lag)
	if json.NewDecoder(conn).Decode(&l.delay) != nil {
		return
	}
	r.mu.Lock()
	l.marks = []mark{{place: r.log.Load().end()}}
	r.lag.Store(l)
	r.mu.Unlock()
	_, _ = conn.Write([]byte{1}) // if the caller has gone, the read below ends the lag

	ctx, closed := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, conn) // returns when the caller hangs up, in whatever way
		closed()
	}()
	for wait.For(ctx, lagTick) {
		r.wakeSendWorkers()
	}
	r.lag.CompareAndSwap(l, nil)
	r.wakeSendWorkers()
}
