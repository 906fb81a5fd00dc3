package stream

import (
	"bufio"
	"io"
	"net"
)

// buffered lies under TLS, which would otherwise make a system call for every
// record of 16 KiB. It passes the handshake's writes straight through.
type buffered struct {
	net.Conn
	in       *bufio.Reader
	out      []byte
	corked   bool
	greeting bool
}

// Read gives TLS one byte at a time while Accept reads the greetings. TLS keeps whatever it
// is given, and what follows the greetings may not be TLS's.
func (b *buffered) Read(p []byte) (int, error) {
	if b.greeting {
		p = p[:min(len(p), 1)]
	}
	return b.in.Read(p)
}

// takeInput returns all that TLS has not read. TLS must read no more.
func (b *buffered) takeInput() io.Reader {
	early := io.LimitReader(b.in, int64(b.in.Buffered()))
	b.in = nil
	return io.MultiReader(early, b.Conn)
}

func (b *buffered) Write(p []byte) (int, error) {
	if !b.corked {
		return b.Conn.Write(p)
	}
	b.out = append(b.out, p...)
	return len(p), nil
}
