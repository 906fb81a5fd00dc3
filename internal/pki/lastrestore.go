package pki

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// lastRestoreFile is kept beside a store member's certificate, so that it outlasts the member's data.
const lastRestoreFile = "last-restore.json"

// A LastRestore has the epochs of the store's last restore, and of its last `ferry store begin`.
type LastRestore struct {
	Epoch  int64 `json:"epoch"`
	Waiver int64 `json:"waiver,omitzero"`
}

type lastRestore struct {
	Cluster string `json:"cluster"`
	LastRestore
}

// RecallLastRestore reads what SaveLastRestore has written into dir. A file that is missing or damaged gives zero.
func (id *Identity) RecallLastRestore(dir string) LastRestore {
	var file lastRestore
	text, _ := os.ReadFile(filepath.Join(dir, lastRestoreFile))
	if json.Unmarshal(text, &file) != nil || file.Cluster != id.clusterName() {
		return LastRestore{}
	}
	return file.LastRestore
}

// SaveLastRestore notes in dir the store's last restore, and returns once that is on the disk.
func (id *Identity) SaveLastRestore(dir string, last LastRestore) error {
	text, err := json.Marshal(lastRestore{id.clusterName(), last})
	if err == nil {
		err = writeFile(dir, lastRestoreFile, text)
	}
	if err != nil {
		return fmt.Errorf("note the store's last restore in %s: %w", dir, err)
	}
	return nil
}
