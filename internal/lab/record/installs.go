package record

import (
	"encoding/binary"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/tallowmere/ferry/internal/fleet"
)

// installSize is the size of an Install on disk, its fields in order.
const installSize = 8 + 4 + 4 + 6 + 4 + 4

// Installs is a file of installs being written. It is safe for concurrent use.
// Those of one endpoint must be added in the order in which they happened.
type Installs struct {
	out *spool
}

// CreateInstalls starts a file of installs in the record at dir.
func CreateInstalls(dir, name string) (*Installs, error) {
	out, err := createSpool(filepath.Join(dir, installsDir, name))
	if err != nil {
		return nil, err
	}
	return &Installs{out}, nil
}

// Add records an install. It does not wait for the disk; Close reports any error.
func (w *Installs) Add(in Install) {
	b := make([]byte, 0, installSize)
	b = binary.BigEndian.AppendUint64(b, uint64(in.At))
	b = appendAddr(b, in.Endpoint)
	b = binary.BigEndian.AppendUint32(b, in.VNI)
	b = append(b, in.MAC[:]...)
	b = appendAddr(b, in.Host)
	w.out.write(binary.BigEndian.AppendUint32(b, in.Sequence))
}

// Close ends the file.
func (w *Installs) Close() error { return w.out.close() }

// EachInstall reads the installs of the record at dir, a file at a time. It is
// for when there are too many to Load.
func EachInstall(dir string, visit func(Install)) error {
	return eachIn(filepath.Join(dir, installsDir), func(path string) error {
		file, err := os.ReadFile(path)
		for some := range slices.Chunk(file, installSize<<10) {
			for _, in := range decodeInstalls(some) {
				visit(in)
			}
		}
		return err
	})
}

// decodeInstalls ignores a last one that was cut short.
func decodeInstalls(b []byte) []Install {
	installs := make([]Install, 0, len(b)/installSize)
	for ; len(b) >= installSize; b = b[installSize:] {
		installs = append(installs, Install{
			At:       int64(binary.BigEndian.Uint64(b)),
			Endpoint: decodeAddr(b[8:]),
			VNI:      binary.BigEndian.Uint32(b[12:]),
			MAC:      fleet.MAC(b[16:]),
			Host:     decodeAddr(b[22:]),
			Sequence: binary.BigEndian.Uint32(b[26:]),
		})
	}
	return installs
}

func appendAddr(b []byte, addr netip.Addr) []byte {
	var four [4]byte
	if addr.Is4() {
		four = addr.As4()
	}
	return append(b, four[:]...)
}

func decodeAddr(b []byte) netip.Addr {
	if four := [4]byte(b); four != [4]byte{} {
		return netip.AddrFrom4(four)
	}
	return netip.Addr{}
}
