package libvirt

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	virt "github.com/digitalocean/go-libvirt"

	"github.com/tallowmere/ferry/internal/system/must"
)

// playDaemon answers every call with zeros, up to a limit, and counts them until the caller hangs up.
func playDaemon(conn net.Conn, limit int) (calls int) {
	for ; calls < limit; calls++ {
		header := make([]byte, headerSize)
		if _, err := io.ReadFull(conn, header); err != nil {
			return calls
		}
		io.CopyN(io.Discard, conn, int64(binary.BigEndian.Uint32(header))-headerSize)
		reply := slices.Concat(header, make([]byte, 64))
		binary.BigEndian.PutUint32(reply, uint32(len(reply)))
		binary.BigEndian.PutUint32(reply[4*4:], 1) // the type of a reply
		conn.Write(reply)
	}
	return calls
}

func listenAsDaemon(t *testing.T) (Daemon, net.Listener) {
	dir := must.Get(os.MkdirTemp("", "libvirt")) // the path of a socket must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	daemon := Daemon(filepath.Join(dir, "sock"))
	listener := must.Get(net.Listen("unix", string(daemon)))
	t.Cleanup(func() { listener.Close() })
	return daemon, listener
}

// libvirtd crashes if a call that ends a subscription meets the end of the connection.
func TestAHangUpMakesNoCall(t *testing.T) {
	daemon, listener := listenAsDaemon(t)
	for range 200 {
		calls := make(chan int)
		go func() {
			conn := must.Get(listener.Accept())
			defer conn.Close()
			calls <- playDaemon(conn, 100)
		}()
		ctx, hangUp := context.WithCancel(t.Context())
		c := must.Get(daemon.Dial(ctx))
		ended := make(chan struct{})
		lifecycle, lifecycleErr := c.LifecycleEvents()
		passes, passesErr := c.SubscribeEvents(virt.DomainEventIDMigrationIteration)
		must.Do(t, errors.Join(lifecycleErr, passesErr, c.WatchQEMU(Handle("db", ""), func(QEMUEvent, time.Time) { close(ended) })))
		hangUp()
		<-lifecycle
		<-passes
		<-ended
		const wanted = 6 // two to connect, one to find the domain, and three to subscribe
		if got := <-calls; got != wanted {
			t.Fatalf("the daemon has had %d calls, and not %d", got, wanted)
		}
	}
}

// It also crashes if the connection ends while a subscription begins. This daemon never answers that.
func TestAHangUpWaitsForASubscription(t *testing.T) {
	daemon, listener := listenAsDaemon(t)
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	go func() {
		if c, err := daemon.Dial(ctx); err == nil {
			c.LifecycleEvents()
		}
	}()
	conn := must.Get(listener.Accept())
	defer conn.Close()
	playDaemon(conn, 2) // to connect
	must.Get(conn.Read(make([]byte, 1)))
	began := time.Now()
	hangUp()
	io.Copy(io.Discard, conn)
	if waited := time.Since(began); waited < subscribeWait {
		t.Errorf("the connection has ended after %v", waited)
	}
}

// The library ends only those subscriptions that it knows of when the daemon goes. A keeper would wait on any other for ever.
func TestASubscriptionEndsWithADaemonThatDiesAsItAnswers(t *testing.T) {
	daemon, listener := listenAsDaemon(t)
	for range 2000 {
		go func() {
			conn := must.Get(listener.Accept())
			defer conn.Close()
			playDaemon(conn, 3) // two to connect, and one to subscribe
		}()
		c := must.Get(daemon.Dial(t.Context()))
		if events, err := c.LifecycleEvents(); err == nil {
			select {
			case <-events:
			case <-time.After(time.Minute):
				t.Fatal("the daemon has gone, and its subscription has not ended")
			}
		}
		c.Close()
	}
}
