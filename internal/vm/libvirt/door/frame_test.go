package door

import (
	"encoding/binary"
	"net"
	"os"
	"slices"
	"testing"

	virt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/system/must"
)

var db = virt.Domain{Name: "db", UUID: virt.UUID(uuid.MustParse("01234567-89ab-cdef-0123-456789abcdef"))}

func xdrText(text string) []byte {
	return append(append(appendNumbers(nil, uint32(len(text))), text...), make([]byte, -len(text)&3)...)
}

func TestEachCallHasItsEffectAndItsDomain(t *testing.T) {
	domain := appendNumbers(append(xdrText(db.Name), db.UUID[:]...), 1)
	const oddXML = `<?xml version="1.0" encoding="ISO-8859-1"?><domain><metadata><uuid>other</uuid></metadata>` +
		`<name>db</name><uuid> 0123456789AB-CDEF0123456789abcdef </uuid></domain>`
	for _, test := range []struct {
		name                     string
		program, procedure, kind uint32
		body                     []byte
		want                     effect
	}{
		{"dumpxml", remoteProgram, 14, typeCall, domain, harmless},
		{"a save with parameters", remoteProgram, 440, typeCall, domain, savesMemory},
		{"a call of a later libvirt", remoteProgram, 9999, typeCall, domain, switchesImages},
		{"a revert", remoteProgram, 192, typeCall, slices.Concat(xdrText("monday"), domain), switchesImages},
		{"a definition", remoteProgram, 350, typeCall, xdrText(oddXML), edits},
		{"a start with descriptors", remoteProgram, 310, typeCallWithFiles, slices.Concat(appendNumbers(nil, 1), domain), starts},
		{"a query of QEMU", qemuProgram, 1, typeCall, slices.Concat(domain, xdrText(`{"execute":"query-block"}`)), harmless},
		{"an order to QEMU", qemuProgram, 1, typeCall, slices.Concat(domain, xdrText(`{"execute":"blockdev-snapshot"}`)), switchesImages},
	} {
		call := &frame{header: header{Program: test.program, Procedure: test.procedure, Type: test.kind}, body: test.body}
		if got, subjects := effectOf(call), subjectsOf(call); got != test.want || !slices.Contains(subjects, db) {
			t.Errorf("%s has the effect %d on %v", test.name, got, subjects)
		}
	}
}

func FuzzNoMessageCrashesTheDoor(f *testing.F) {
	for _, h := range []header{{Length: 4}, {Length: 1 << 31}, {Length: 32, Type: typeCallWithFiles}, {Length: 32, Program: remoteProgram, Procedure: 10}} {
		f.Add(appendNumbers(must.Get(binary.Append(nil, binary.BigEndian, h)), 1<<32-1))
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		pair := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		must.Get(unix.Write(pair[0], sent[:min(len(sent), 4096)]))
		unix.Close(pair[0])
		file := os.NewFile(uintptr(pair[1]), "client")
		defer file.Close()
		client := &link{UnixConn: must.Get(net.FileConn(file)).(*net.UnixConn)}
		defer client.Close()
		if call, err := client.read(); err == nil {
			subjectsOf(call)
			tiesDomainToClient(call)
			if len(call.body)+headerBytes != int(call.Length) {
				t.Errorf("a message of %d bytes has a body of %d", call.Length, len(call.body))
			}
		}
	})
}
