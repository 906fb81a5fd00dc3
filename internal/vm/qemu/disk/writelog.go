package disk

import "crypto/rand"

// While a guest's local disk is copied, its keeper logs which blocks of the image's file it has
// written. The log is whole only while QEMU is on the served path.

// LogBlockSize is the unit of that log.
const LogBlockSize = 64 << 10

const (
	// maxLoggedBlocks make 64 GiB, and bound the log's memory if nobody takes it.
	maxLoggedBlocks = 1 << 20

	// maxTakenBlocks fit in one message to the agent.
	maxTakenBlocks = 1 << 10
)

// Writes are blocks that have been written since they were last taken.
type Writes struct {
	// A reader has missed no write if Log stays the same, and Take rises by one each time.
	Log  string `json:"log"`
	Take int    `json:"take"`

	Blocks []int64 `json:"blocks,omitzero"`
	More   bool    `json:"more,omitzero"`
}

type writeLog struct {
	id     string
	takes  int
	blocks map[int64]bool
}

// TakeWrites begins a log, if there is none.
func (d *Disk) TakeWrites() Writes {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.log == nil {
		d.log = &writeLog{id: rand.Text(), blocks: map[int64]bool{}}
	}
	d.log.takes++
	taken := Writes{Log: d.log.id, Take: d.log.takes}
	for block := range d.log.blocks {
		if taken.More = len(taken.Blocks) == maxTakenBlocks; taken.More {
			break
		}
		taken.Blocks = append(taken.Blocks, block)
		delete(d.log.blocks, block)
	}
	return taken
}

// EndLog must come before QEMU may write the image by itself.
func (d *Disk) EndLog() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.log = nil
}

// logWrite is for a write that has ended, even in failure. Had it been logged earlier, its block
// could be taken and read before the write lands. The caller holds the mutex.
func (d *Disk) logWrite(offset, length int64) {
	for block := offset / LogBlockSize; d.log != nil && block*LogBlockSize < offset+length; block++ {
		if d.log.blocks[block] = true; len(d.log.blocks) > maxLoggedBlocks {
			d.log = nil
		}
	}
}
