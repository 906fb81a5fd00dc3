// Package witness records when each copy of a VM really ran.
//
// The record is evidence for "one running copy" that comes from the hypervisor
// and not from an agent. It is a mapped file, so it is current to the last
// heartbeat even if the process is killed. Judging it is left to the reader.
package witness

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// A file holds the VM's name, padded with zeros, and then one entry for each
// run: its start and its end in Unix nanoseconds, and 1 if the gate ended it.
// The first entry that starts at zero ends the list.
const (
	suffix    = ".witness"
	nameSize  = 256
	entrySize = 24
)

// A Copy is the record of one copy of a VM.
type Copy struct {
	VM   string
	File string // its base name, which no other copy on any host shares
	Runs []Run  // in order; none if the copy was staged and never resumed
}

// A Run lasts from a resume to the last sign of life before the next pause.
// Stalls and SIGSTOP do not end it, since they leave the gate open.
type Run struct {
	From, To time.Time // by the host's wall clock
	Paused   bool      // false if the copy was killed, or runs still
}

// ReadDir reads the records of all the copies that one directory witnessed.
func ReadDir(dir string) ([]Copy, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("read witness records: %w", err)
	}
	var copies []Copy
	for _, file := range files {
		if filepath.Ext(file.Name()) != suffix {
			continue
		}
		path := filepath.Join(dir, file.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read witness record: %w", err)
		}
		if len(data) == 0 {
			continue // killed while creating it, so before it could run
		}
		record, err := parse(data)
		if err != nil {
			return nil, fmt.Errorf("read witness record %s: %w", path, err)
		}
		record.File = file.Name()
		copies = append(copies, record)
	}
	return copies, nil
}

func parse(data []byte) (Copy, error) {
	if len(data) < nameSize {
		return Copy{}, errors.New("the record is cut short")
	}
	record := Copy{VM: string(bytes.TrimRight(data[:nameSize], "\x00"))}
	for entry := data[nameSize:]; len(entry) >= entrySize; entry = entry[entrySize:] {
		from := int64(binary.NativeEndian.Uint64(entry))
		to := int64(binary.NativeEndian.Uint64(entry[8:]))
		if from == 0 {
			break
		}
		record.Runs = append(record.Runs, Run{
			From:   time.Unix(0, from),
			To:     time.Unix(0, max(from, to)),
			Paused: binary.NativeEndian.Uint64(entry[16:]) != 0,
		})
	}
	return record, nil
}
