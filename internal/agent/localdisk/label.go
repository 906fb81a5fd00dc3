package localdisk

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/durable"
)

// A label's file is one sector: JSON, zeros, and a CRC-32C of both. It is overwritten in place,
// which takes one sync and works on a full drive.
const sectorSize, checksumSize = 512, 4

// A sector is what a label's file holds.
type sector struct {
	ID string `json:"id"` // of the Set
	handover.DiskLabel
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s sector) encode() ([]byte, error) {
	text, _ := json.Marshal(s) // of plain fields, so it cannot fail
	body := make([]byte, sectorSize-checksumSize)
	if copy(body, text) < len(text) {
		return nil, fmt.Errorf("the label %s does not fit in a sector", text)
	}
	return binary.BigEndian.AppendUint32(body, crc32.Checksum(body, castagnoli)), nil
}

func decodeSector(data []byte) (s sector) {
	damaged := sector{DiskLabel: handover.DiskLabel{State: handover.DiskDamaged}}
	if len(data) < sectorSize {
		return damaged
	}
	body, checksum := data[:sectorSize-checksumSize], data[sectorSize-checksumSize:]
	if crc32.Checksum(body, castagnoli) != binary.BigEndian.Uint32(checksum) || json.Unmarshal(bytes.TrimRight(body, "\x00"), &s) != nil {
		return damaged
	}
	return s
}

// readSector returns the zero sector if there is no such file.
func readSector(path string) (sector, error) {
	data, err := os.ReadFile(path)
	switch {
	case errors.Is(err, os.ErrNotExist), errors.Is(err, unix.ENAMETOOLONG), errors.Is(err, unix.ENOTDIR):
		return sector{}, nil
	case err != nil:
		return sector{}, fmt.Errorf("read the label of a disk: %w", err)
	}
	return decodeSector(data), nil
}

// writeSector returns once the sector is durable.
func writeSector(path string, s sector) error {
	data, err := s.encode()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DSYNC|unix.O_NOFOLLOW, 0)
	if errors.Is(err, os.ErrNotExist) {
		err = durable.WriteFile(path, data)
	} else if err == nil {
		_, err = file.Write(data)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return fmt.Errorf("write the label of a disk: %w", err)
	}
	return nil
}
