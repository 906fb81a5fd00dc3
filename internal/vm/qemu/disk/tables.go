package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

// After a pause, QEMU opens every qcow2 layer again, on whichever host is to run the guest.
// That takes several reads, one after another, and one that fails closes the image for
// good. So the keeper reads those tables before the pause, keeps them up to date, answers
// from memory, and sends them along with the device state.

// A table is a copy of part of a layer.
type table struct {
	layer  int
	offset int64
	data   []byte
}

type tables []table

// readTables must not overlap a write. Of a raw layer it only tests that the storage answers.
func (c *chain) readTables() (tables, error) {
	found := make([]tables, len(c.layers))
	var reading errgroup.Group
	for n, l := range c.layers {
		reading.Go(func() (err error) {
			if l.shape.Format != Qcow2 {
				_, err = l.readCopy(0, headerSize)
				return err
			}
			// The guest's requests wait meanwhile, so this does not wait for the header to say where the tables are. They seldom move.
			expected := header(l.header).tables()
			found[n], err = l.readTablesAt(n, expected)
			if first := found[n][0].data; first != nil && !slices.Equal(header(first).tables(), expected) {
				found[n], err = l.readTablesAt(n, header(first).tables())
			}
			return err
		})
	}
	err := reading.Wait()
	return slices.DeleteFunc(slices.Concat(found...), func(t table) bool { return t.data == nil }), err
}

// readTablesAt reads the header of layer n and its tables, all at once. The header is returned first.
func (l layer) readTablesAt(n int, spans []span) (tables, error) {
	found := make(tables, 1+len(spans))
	var reading errgroup.Group
	read := func(i int, s span) {
		reading.Go(func() error {
			data, err := l.readCopy(s.offset, s.size)
			found[i] = table{n, s.offset, data}
			return err
		})
	}
	read(0, span{0, headerSize})
	for i, s := range spans {
		if s.size > 0 && s.size <= maxTable && s.offset > 0 && s.offset%l.alignment == 0 { // QEMU will read any other from the storage, if at all
			read(1+i, s)
		}
	}
	return found, reading.Wait()
}

// read reports whether one table held all that was asked for.
func (ts tables) read(layer int, data []byte, offset int64) bool {
	for _, t := range ts {
		if t.layer == layer && offset >= t.offset && offset+int64(len(data)) <= t.end() {
			copy(data, t.data[offset-t.offset:])
			return true
		}
	}
	return false
}

// after returns the tables as a write to the top layer has left them. After a write that
// failed, only the storage knows what is there.
func (ts tables) after(data []byte, offset int64, outcome error) tables {
	overlaps := func(t table) bool { return t.layer == 0 && offset < t.end() && t.offset < offset+int64(len(data)) }
	if outcome != nil {
		return slices.DeleteFunc(ts, overlaps)
	}
	for _, t := range ts {
		if overlaps(t) {
			from := max(offset, t.offset)
			copy(t.data[from-t.offset:], data[from-offset:])
		}
	}
	return ts
}

func (t table) end() int64 { return t.offset + int64(len(t.data)) }

// A tableHeader precedes a table in the device state. Most of a table is the zeros at its
// end, which are left out. A Size of zero ends the list.
type tableHeader struct {
	Offset            int64
	Layer, Size, Sent uint32
}

func (ts tables) encode() (encoded []byte) {
	for _, t := range append(slices.Clip(ts), table{}) {
		sent := bytes.TrimRight(t.data, "\x00")
		encoded, _ = binary.Append(encoded, be, tableHeader{t.offset, uint32(t.layer), uint32(len(t.data)), uint32(len(sent))}) // of fixed size
		encoded = append(encoded, sent...)
	}
	return encoded
}

// decodeTables reads what encode wrote, and not a byte more.
func decodeTables(from io.Reader) (ts tables, err error) {
	for len(ts) <= 4*maxLayers {
		var h tableHeader
		if err := binary.Read(from, be, &h); err != nil || h.Size == 0 {
			return ts, err
		}
		if h.Size > maxTable || h.Sent > h.Size || h.Offset < 0 {
			return nil, fmt.Errorf("the device state has a table of %d bytes at %d, which no keeper would send", h.Size, h.Offset)
		}
		t := table{int(h.Layer), h.Offset, make([]byte, h.Size)}
		if _, err := io.ReadFull(from, t.data[:h.Sent]); err != nil {
			return nil, err
		}
		ts = append(ts, t)
	}
	return nil, errors.New("the device state has more tables than a disk can have")
}

// SaveTables returns what Expect needs. Call it once QEMU has written its last.
func (d *Disk) SaveTables() []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.tables.encode()
}

// ForgetTables is for a source whose destination may change them.
func (d *Disk) ForgetTables() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tables = nil
}

// Expect readies a staged copy for its device state, and keeps its image open from now on.
func (d *Disk) Expect(saved io.Reader) error {
	loaded, err := decodeTables(saved)
	if err != nil {
		return fmt.Errorf("read the tables of the disk %s: %w", d.path, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.chain == nil {
		return fmt.Errorf("the disk %s was not verified just before the pause", d.path)
	}
	d.tables = loaded
	d.closesAt = never
	return nil
}
