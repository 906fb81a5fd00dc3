package disk

import (
	"bytes"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/system/must"
)

// The storage answers a write while a read is stuck.
func TestASlowRequestIsNudgedAndStillGetsItsOwnAnswer(t *testing.T) {
	const readCookie, writeCookie, chunkHeaderSize = 1, 2, 20
	client, socket := net.Pipe()
	defer client.Close()
	must.Do(t, client.SetDeadline(time.Now().Add(time.Minute)))
	stuck, data := make(chan struct{}), bytes.Repeat([]byte{7}, sectorSize)
	do := func(write bool, into []byte, _ int64) error {
		if !write {
			<-stuck
			copy(into, data)
		}
		return nil
	}
	go (&server{socket: socket, receiving: new(sync.Mutex), size: 1 << 20, alignment: sectorSize, do: do, structured: true}).serve(make([]byte, 2*maxRequest))
	must.Do(t, shakeHandsInTurn(client))
	send := func(command uint16, cookie uint64, payload []byte) {
		q := encodeRequest(command, sectorSize, sectorSize)
		be.PutUint64(q[8:], cookie)
		must.Get(client.Write(append(q, payload...)))
	}
	want := func(cookie uint64, flags, kind uint16) (payload []byte) {
		t.Helper()
		header := make([]byte, chunkHeaderSize)
		must.Get(io.ReadFull(client, header))
		if be.Uint32(header) != chunkMagic || be.Uint16(header[4:]) != flags || be.Uint16(header[6:]) != kind || be.Uint64(header[8:]) != cookie {
			t.Fatalf("got the header %x, and want a part of kind %d for request %d", header, kind, cookie)
		}
		payload = make([]byte, be.Uint32(header[16:]))
		must.Get(io.ReadFull(client, payload))
		return payload
	}

	send(commandRead, readCookie, nil)
	send(commandWrite, writeCookie, data)
	want(writeCookie, chunkIsLast, chunkNone)
	for range workers {
		want(readCookie, 0, chunkHole)
	}
	close(stuck)
	if got := want(readCookie, chunkIsLast, chunkData); be.Uint64(got) != sectorSize || !bytes.Equal(got[8:], data) {
		t.Errorf("the read gave %x", got)
	}
}

// shakeHandsInTurn is for a connection that has no buffer.
func shakeHandsInTurn(client net.Conn) error {
	const greetingSize, exportSize = 18, 3*20 + 12 + 14
	if _, err := io.CopyN(io.Discard, client, greetingSize); err != nil {
		return err
	}
	return exchange(client, negotiation, exportSize)
}
