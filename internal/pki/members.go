package pki

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
)

// MembersFile names the machines that may hold the store's records. It lies beside a member's
// certificate, so that a member with an empty disk still knows whom to ask.
const MembersFile = "members.json"

// knownMembers is what a MembersFile says.
type knownMembers struct {
	Cluster string       `json:"cluster"` // the directory may later be given to another cluster
	Members []netip.Addr `json:"members"`
}

// RecallMembers reads what SaveMembers has written into dir. A file that is missing or damaged names nobody.
func (id *Identity) RecallMembers(dir string) []netip.Addr {
	var file knownMembers
	text, _ := os.ReadFile(filepath.Join(dir, MembersFile))
	if json.Unmarshal(text, &file) != nil || file.Cluster != id.clusterName() {
		return nil
	}
	return file.Members
}

// SaveMembers replaces the MembersFile in dir, and returns once that is on the disk.
func (id *Identity) SaveMembers(dir string, members []netip.Addr) error {
	text, err := json.Marshal(knownMembers{id.clusterName(), members})
	if err == nil {
		err = writeFile(dir, MembersFile, text)
	}
	if err != nil {
		return fmt.Errorf("note the store's members in %s: %w", dir, err)
	}
	return nil
}
