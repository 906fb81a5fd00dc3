package multimachine

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/tallowmere/ferry/internal/lab/record"
)

// CopyRecord copies the follower's record to dir, after EndRecording. The record comes
// a chunk for each call, and no call has a time limit, so a link that stalls only
// makes the copy slower.
func (r *Remote) CopyRecord(dir string) error {
	return record.Unpack(dir, &recordReader{peer: r.peer})
}

// A Chunk is the next piece of a follower's packed record.
type Chunk struct {
	Bytes []byte
	Last  bool
}

// A recordReader reads a follower's packed record.
type recordReader struct {
	peer  *Peer
	chunk Chunk // what is still unread of the latest
}

func (r *recordReader) Read(b []byte) (int, error) {
	for len(r.chunk.Bytes) == 0 {
		if r.chunk.Last {
			return 0, io.EOF
		}
		if err := r.peer.Call("ReadRecord", Nothing{}, &r.chunk); err != nil {
			return 0, err
		}
	}
	n := copy(b, r.chunk.Bytes)
	r.chunk.Bytes = r.chunk.Bytes[n:]
	return n, nil
}

// packOnDemand returns a function that starts to pack the record in dir when it is
// first called.
func packOnDemand(dir string) func() io.Reader {
	return sync.OnceValue(func() io.Reader {
		r, w := io.Pipe()
		go func() { w.CloseWithError(record.Pack(w, dir)) }()
		return r
	})
}

// ReadRecord gives the next chunk of this machine's record.
func (f *follower) ReadRecord(_ Nothing, chunk *Chunk) error {
	if !f.ended.Load() {
		return errors.New("this part is still recording")
	}
	var next bytes.Buffer
	_, err := io.CopyN(&next, f.packed(), recordChunkBytes)
	if *chunk = (Chunk{Bytes: next.Bytes(), Last: errors.Is(err, io.EOF)}); chunk.Last {
		return nil
	}
	return err
}
