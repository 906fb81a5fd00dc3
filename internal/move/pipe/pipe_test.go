package pipe

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/system/must"
)

type unbuffered struct{ net.Conn }

func (unbuffered) Flush() error { return nil }

func pair(t *testing.T) (unbuffered, unbuffered) {
	a, b := net.Pipe()
	t.Cleanup(func() { a.Close() })
	return unbuffered{a}, unbuffered{b}
}

func TestAStreamArrivesWholeAndItsAnswerComesBack(t *testing.T) {
	source, fromSource := pair(t)
	near, far := pair(t)
	toDestination, destination := pair(t)
	sender := &Sender{Channel: near, Budget: compress.NewBudget(1)}
	sender.Limit(50 * fleet.MBps)
	go sender.Run(t.Context(), fromSource)
	go Receive(far, toDestination)

	stream := append(bytes.Repeat([]byte("a page of text "), 200_000), make([]byte, 3*frameSize+1)...)
	rand.Read(stream[len(stream)-2*frameSize:])
	go source.Write(stream)
	got := make([]byte, len(stream))
	must.Get(io.ReadFull(destination, got))
	if !bytes.Equal(got, stream) {
		t.Fatal("the stream has changed on its way")
	}

	go destination.Write([]byte("done"))
	must.Get(io.ReadFull(source, got[:4]))
	if string(got[:4]) != "done" {
		t.Errorf("the answer is %q", got[:4])
	}
}

func TestAGreetingCannotAskForAllTheMemory(t *testing.T) {
	near, far := pair(t)
	go near.Write([]byte{0xff, 0xff, 0xff, 0xff})
	if ReadGreeting(far, new(any)) == nil {
		t.Error("a greeting of 4 GiB is awaited")
	}
}
