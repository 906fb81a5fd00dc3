package libvirt

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/durable"
)

// Joined names the interfaces of a domain that are on a tenant's network. It is a file in `joined`, beside
// the markers, in which the hook looks for each MAC when the domain starts.
type Joined struct {
	Name string      `json:"name"`
	UUID string      `json:"uuid"`
	MACs []fleet.MAC `json:"macs"`
}

func (m Markers) joinedDir() Markers {
	return Markers(filepath.Join(filepath.Dir(string(m)), "joined"))
}

// WriteJoined returns once the file is on the disk. A domain that has no such interface has no file.
func (m Markers) WriteJoined(joined Joined) error {
	if m == "" || len(joined.MACs) == 0 {
		return m.RemoveJoined(joined.UUID)
	}
	text, _ := json.Marshal(joined) // of plain fields, so it cannot fail
	path := m.joinedDir().path(joined.UUID)
	if old, _ := os.ReadFile(path); bytes.Equal(old, text) { // there may be none
		return nil
	}
	if err := m.joinedDir().create(); err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}

// RemoveJoined lets the domain start on its bridges again.
func (m Markers) RemoveJoined(id string) error {
	if m == "" {
		return nil
	}
	return m.joinedDir().Remove(id)
}

// IsJoined reports whether the domain has such a file.
func (m Markers) IsJoined(id string) bool {
	if m == "" || id == "" {
		return false
	}
	_, err := os.Stat(m.joinedDir().path(id))
	return err == nil
}

// ReadJoined returns that of one domain.
func (m Markers) ReadJoined(id string) (joined Joined, found bool) {
	if m == "" {
		return joined, false
	}
	text, err := os.ReadFile(m.joinedDir().path(id))
	return joined, errors.Join(err, json.Unmarshal(text, &joined)) == nil && strings.EqualFold(joined.UUID, id)
}

// AllJoined returns those of all domains.
func (m Markers) AllJoined() (all []Joined) {
	if m == "" {
		return nil
	}
	files, _ := os.ReadDir(string(m.joinedDir())) // most hosts have no such directory
	for _, file := range files {
		if joined, found := m.ReadJoined(file.Name()); found {
			all = append(all, joined)
		}
	}
	return all
}
