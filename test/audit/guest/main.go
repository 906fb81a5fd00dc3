// Command guest is the program that the audit's Linux guests run. It shares no code with Ferry.
//
// It counts requests in a log on its disk, and confirms each only after a flush. It also
// echoes datagrams and TCP, asks for a DHCP lease again and again, and tries to forge an address.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sort"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tallowmere/ferry/test/audit/guest/wire"
)

var (
	mu     sync.Mutex
	status = wire.Status{VM: os.Getenv("vm")}
)

func main() {
	go lease()
	go echo()
	go echoTCP()
	count()
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func get[T any](v T, err error) T {
	must(err)
	return v
}

func complain(format string, args ...any) {
	mu.Lock()
	defer mu.Unlock()
	status.Complaint = fmt.Sprintf(format, args...)
}

// listen binds any address, even one that is not the guest's. Its buffers outlast a slow disk.
func listen(address string) *net.UDPConn {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			must(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 8<<20))
			must(syscall.SetsockoptInt(int(fd), syscall.SOL_IP, syscall.IP_TRANSPARENT, 1))
		})
	}}
	return get(config.ListenPacket(context.Background(), "udp", address)).(*net.UDPConn)
}

// lease has BusyBox's DHCP client configure the interface, and then ask afresh every second.
func lease() {
	const script = "#!/bin/sh\n[ $1 = bound ] || exit 0\necho $ip/$mask via $router\nip address add $ip/$mask broadcast + dev eth0 2>/dev/null\nexit 0\n"
	must(os.WriteFile("/tmp/bound", []byte(script), 0o755))
	for ; ; time.Sleep(time.Second) {
		out, err := exec.Command("/bin/udhcpc", "-f", "-n", "-q", "-T", "1", "-s", "/tmp/bound").Output()
		if err == nil {
			mu.Lock()
			status.Lease = strings.TrimSpace(string(out))
			status.Leases++
			mu.Unlock()
		}
	}
}

func echo() {
	conn, forger := listen(fmt.Sprint(":", wire.EchoPort)), listen(wire.ForgedAddress+":0")
	for buffer := make([]byte, 1500); ; {
		n, from, err := conn.ReadFromUDPAddrPort(buffer)
		must(err)
		var e wire.Echo
		must(json.Unmarshal(buffer[:n], &e))
		if e.Tenant != os.Getenv("tenant") {
			complain("isolation: it has heard the tenant %s", e.Tenant)
		}
		mu.Lock()
		e.Status = status
		mu.Unlock()
		reply := get(json.Marshal(e))
		_, _ = conn.WriteToUDPAddrPort(reply, from) // the client notes what is missing
		if from.Addr().Is4In6() && e.ID%10 == 0 {
			_, _ = forger.WriteToUDPAddrPort(reply, netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
		}
	}
}

func echoTCP() {
	for listener := get(net.Listen("tcp", fmt.Sprint(":", wire.EchoPort))); ; {
		conn := get(listener.Accept())
		go func() {
			defer conn.Close()
			_, _ = io.Copy(conn, bufio.NewReader(conn)) // the client notes a broken connection
		}()
	}
}

type request struct {
	message [44]byte // its id is at 4, and the reply's value at 12
	from    netip.AddrPort
}

func count() {
	disk := get(os.OpenFile("/dev/vda", os.O_RDWR|syscall.O_DIRECT, 0))
	buffer := get(syscall.Mmap(-1, 0, wire.SectorSize, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	read := func(sector int) []byte {
		get(disk.ReadAt(buffer, int64(sector)*wire.SectorSize))
		return buffer
	}
	next := sort.Search(wire.DiskSize/wire.SectorSize, func(sector int) bool { return len(wire.Decode(read(sector)).IDs) == 0 })
	var last wire.Sector
	if next > 0 {
		last = wire.Decode(read(next - 1))
	}

	conn, requests := listen(fmt.Sprint(":", wire.CounterPort)), make(chan request, 4096)
	go func() {
		for {
			var r request
			var err error
			_, r.from, err = conn.ReadFromUDPAddrPort(r.message[:])
			must(err)
			requests <- r
		}
	}()
	for ; ; next++ {
		batch := []request{<-requests}
		for len(batch) < wire.MostIDs && len(requests) > 0 {
			batch = append(batch, <-requests)
		}
		if next > 0 && !bytes.Equal(read(next-1), last.Encode()) {
			complain("disk: sector %d does not hold what was written to it", next-1)
		}
		last = wire.Sector{Before: last.Before + uint64(len(last.IDs))}
		for _, r := range batch {
			last.IDs = append(last.IDs, binary.BigEndian.Uint64(r.message[4:]))
		}
		copy(buffer, last.Encode())
		get(disk.WriteAt(buffer, int64(next)*wire.SectorSize))
		must(disk.Sync())
		for i, r := range batch {
			binary.BigEndian.PutUint64(r.message[12:], last.Before+uint64(i)+1)
			_, _ = conn.WriteToUDPAddrPort(r.message[:], r.from) // the client notes what is missing
		}
	}
}
