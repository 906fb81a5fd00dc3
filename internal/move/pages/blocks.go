package pages

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sort"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A Block is a named run of bytes, such as one of a domain's RAM blocks, or a disk. Its functions
// are called concurrently, on up to 256 KiB at a time, and never beyond Size.
type Block struct {
	Name string      `json:"name"`
	Size fleet.Bytes `json:"size"`

	Reader io.ReaderAt `json:"-"`
	Writer io.WriterAt `json:"-"` // only a sink needs one

	// IsHole, unless nil, reports whether a range is known to be zeros, and so need not be read.
	IsHole func(offset, length int64) bool `json:"-"`
}

// Blocks lays some blocks end to end as one Source and Sink. Each block begins a new page, and its
// last page is padded with zeros. Both hosts must list the same sizes in the same order.
type Blocks struct {
	list  []Block
	spans []memory.Span
	pages int
}

// MaxBlocksSize is as many pages as the channels' format can number.
const MaxBlocksSize = math.MaxUint32 * fleet.Bytes(page)

// NewBlocks fails if two blocks have one name, or if they take 16 TiB together.
func NewBlocks(list ...Block) (*Blocks, error) {
	b := &Blocks{}
	for _, block := range list {
		if _, taken := b.Span(block.Name); taken {
			return nil, fmt.Errorf("two blocks are named %q", block.Name)
		}
		if block.Size < 0 || block.Size > MaxBlocksSize-fleet.Bytes(b.pages)*page {
			return nil, fmt.Errorf("the block %q has %d bytes, and a move copies less than 16TiB in all", block.Name, block.Size)
		}
		span := memory.Span{First: b.pages, End: b.pages + int((block.Size+page-1)/page)}
		b.list, b.spans, b.pages = append(b.list, block), append(b.spans, span), span.End
	}
	return b, nil
}

// Pages counts the pages of all the blocks.
func (b *Blocks) Pages() int { return b.pages }

// Whole is the span of all the pages.
func (b *Blocks) Whole() memory.Span { return memory.Span{End: b.pages} }

// Span returns the pages of the block with that name.
func (b *Blocks) Span(name string) (span memory.Span, found bool) {
	i := slices.IndexFunc(b.list, func(block Block) bool { return block.Name == name })
	if i < 0 {
		return span, false
	}
	return b.spans[i], true
}

// An extent is the bytes of one block that a run of pages stands for.
type extent struct {
	*Block
	run            memory.Span
	offset, length int64
}

func (b *Blocks) eachExtent(span memory.Span, do func(extent) error) error {
	if span.First < 0 || span.End > b.pages {
		return fmt.Errorf("pages %d to %d are outside blocks of %d pages", span.First, span.End-1, b.pages)
	}
	for i := sort.Search(len(b.spans), func(i int) bool { return b.spans[i].End > span.First }); span.Len() > 0; i++ {
		within := memory.Span{First: span.First, End: min(span.End, b.spans[i].End)}
		for run := range within.Pieces(maxBatch) {
			offset := int64(run.First-b.spans[i].First) * page
			if err := do(extent{&b.list[i], run, offset, min(int64(run.Len())*page, int64(b.list[i].Size)-offset)}); err != nil {
				return err
			}
		}
		span.First = within.End
	}
	return nil
}

func (e extent) read(into []byte) error {
	if n, err := e.Reader.ReadAt(into[:e.length], e.offset); int64(n) < e.length {
		return fmt.Errorf("read %s at byte %d: %w", e.Name, e.offset+int64(n), err)
	}
	clear(into[e.length : e.run.Len()*page])
	return nil
}

// Visit is described at [Source].
func (b *Blocks) Visit(span memory.Span, each func(memory.Span, memory.View)) error {
	buffer := batchBuffers.Get().(*batchBuffer)
	defer batchBuffers.Put(buffer)
	return b.eachExtent(span, func(e extent) error {
		if e.IsHole != nil && e.IsHole(e.offset, e.length) {
			each(e.run, nil)
			return nil
		}
		err := e.read(buffer[:])
		if err == nil {
			each(e.run, buffer[:e.run.Len()*page])
		}
		return err
	})
}

// Open, Disturbed and Err are described at [Sink].
func (b *Blocks) Open() (Store, error)              { return &blockStore{Blocks: b}, nil }
func (b *Blocks) Disturbed() ([]memory.Span, error) { return nil, nil }
func (b *Blocks) Err() error                        { return nil }

type blockStore struct {
	*Blocks
	held batchBuffer
}

func (s *blockStore) Put(first int, data []byte) (memory.View, error) {
	return s.held[:len(data)], s.eachExtent(memory.Span{First: first, End: first + len(data)/page}, func(e extent) error {
		at := (e.run.First - first) * page
		if _, err := e.Writer.WriteAt(data[at:][:e.length], e.offset); err != nil {
			return fmt.Errorf("write %s at byte %d: %w", e.Name, e.offset, err)
		}
		return e.read(s.held[at:])
	})
}

func (s *blockStore) Get(index int) ([]byte, error) {
	return s.held[:page], s.eachExtent(onePage(index), func(e extent) error { return e.read(s.held[:]) })
}

func (s *blockStore) Close() {}
