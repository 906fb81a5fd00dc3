package libvirt

import (
	"errors"
	"net"
	"testing"

	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 512. A daemon that has read Finish may have run the guest, and no other can have.
func TestFinishIsUnheardOnlyIfTheDaemonHasNotReadIt(t *testing.T) {
	for name, test := range map[string]struct {
		reads   func(net.Conn)
		unheard bool
	}{
		"nothing":    {func(net.Conn) {}, true},
		"the length": {func(conn net.Conn) { conn.Read(make([]byte, 4)) }, true},
		"the call":   {func(conn net.Conn) { conn.Read(make([]byte, 4096)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			daemon, listener := listenAsDaemon(t)
			for range 100 {
				go func() {
					conn := must.Get(listener.Accept())
					defer conn.Close()
					playDaemon(conn, 3) // two to connect
					test.reads(conn)
				}()
				c := must.Get(daemon.Dial(t.Context()))
				c.ConnectGetLibVersion()
				if err := c.Finish(Handle("db", ""), false); err == nil || errors.Is(err, ErrUnheard) != test.unheard {
					t.Fatalf("Finish says %v", err)
				}
				c.Close()
			}
		})
	}
}
