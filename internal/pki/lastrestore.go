package pki

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// lastRestoreFile is kept beside a store member's certificate, so that it outlasts the member's data.
const lastRestoreFile = "last-restore.json"

type lastRestore struct {
	Cluster string `json:"cluster"`
	Epoch   int64  `json:"epoch"`
}

// RecallLastRestore reads what SaveLastRestore has written into dir. A file that is missing or damaged gives zero.
func (id *Identity) RecallLastRestore(dir string) (epoch int64) {
	var file lastRestore
	text, _ := os.ReadFile(filepath.Join(dir, lastRestoreFile))
	if json.Unmarshal(text, &file) != nil || file.Cluster != id.clusterName() {
		return 0
	}
	return file.Epoch
}

// SaveLastRestore notes in dir the epoch of the store's last restore, and returns once that is on the disk.
func (id *Identity) SaveLastRestore(dir string, epoch int64) error {
	text, err := json.Marshal(lastRestore{id.clusterName(), epoch})
	if err == nil {
		err = writeFile(dir, lastRestoreFile, text)
	}
	if err != nil {
		return fmt.Errorf("note the store's last restore in %s: %w", dir, err)
	}
	return nil
}
