package test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os/exec"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/lab/linux"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/namespace"
)

const serverIP = "100.64.0.9"

// startServerOnASwitch joins the hosts' bridges by a switch, which has that address.
func (l *libvirtLab) startServerOnASwitch() (server *net.TCPListener) {
	script := "ip link add switch up type bridge; ip address add " + serverIP + "/24 dev switch"
	for _, h := range l.hosts {
		script += fmt.Sprintf("; ip link add %s up master switch type veth peer cable netns %d", h.name, h.anchor)
	}
	must.Do(l.t, namespace.Fresh(func() (err error) {
		if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		server, err = net.ListenTCP("tcp4", &net.TCPAddr{Port: 7000})
		return err
	}))
	l.t.Cleanup(func() { server.Close() })
	for _, h := range l.hosts {
		h.sh("ip link set cable up master tenant")
	}
	return server
}

// The guest may open connections, and take none. It echoes what the server sends, and so never speaks first.
// It opens another whenever the server greets it with a line.
func TestOpenConnectionsPassAStatefulFilterAfterAMove(t *testing.T) {
	l, here, there := newLibvirtLab(t)
	server := l.startServerOnASwitch()
	for _, h := range l.hosts {
		h.sh(`virsh nwfilter-define /dev/stdin <<'END'
<filter name='only-out' chain='root'>
<rule action='accept' direction='out' priority='100'><tcp srcipaddr='$IP' dstportstart='7000'/></rule>
<rule action='drop' direction='inout' priority='1000'><all/></rule></filter>
END`)
	}
	here.adoptLinux(linux.Recipe{Script: "nc " + serverIP + " 7000 -e sh -c 'while read line; do nc " + serverIP + " 7000 -e cat & done' &"}, "",
		"<source bridge='tenant'/>", "<source bridge='tenant'/><filterref filter='only-out'><parameter name='IP' value='"+domainIP+"'/></filterref>")
	accept := func() (net.Conn, error) {
		server.SetDeadline(time.Now().Add(time.Minute))
		return server.Accept()
	}
	orders := must.Get(accept())
	defer orders.Close()
	opened := make(chan net.Conn, 3)
	open := func() {
		fmt.Fprintln(orders)
		if conn, err := accept(); err != nil {
			t.Errorf("the guest opens no connection: %v", err)
		} else {
			opened <- conn
		}
	}

	open()
	var conns []net.Conn
	for _, way := range [][2]*libvirtHost{{here, there}, {there, here}} {
		l.at(trace.Pausing, open)
		l.moveAndEnd(way[0], way[1])
		for len(opened) > 0 {
			conns = append(conns, <-opened)
		}
		for i, conn := range conns { // more than a window, which the first host's entry then no longer covers
			sent, echoed := bytes.Repeat([]byte{byte(i)}, 1<<20), make([]byte, 1<<20)
			conn.SetDeadline(time.Now().Add(time.Minute))
			go conn.Write(sent)
			if n, err := io.ReadFull(conn, echoed); err != nil || !bytes.Equal(sent, echoed) {
				t.Fatalf("on %s, connection %d has echoed %d bytes: %v", way[1].name, i, n, err)
			}
		}
	}
}
