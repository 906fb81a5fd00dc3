package pki

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// RevokedFile holds the revocations that a daemon has heard of. It lies beside the daemon's
// certificate and not among its data, so it outlasts a wipe or a restore of the store.
const RevokedFile = "revoked.json"

// remembered is what a RevokedFile says.
type remembered struct {
	Cluster string      `json:"cluster"` // the directory may later be given to another cluster
	Revoked Revocations `json:"revoked"`
}

func (id *Identity) clusterName() string {
	cluster := id.Cluster()
	return hex.EncodeToString(cluster[:])
}

// RecallRevocations has id distrust all that SaveRevocations has written into dir.
func (id *Identity) RecallRevocations(dir string) error {
	path := filepath.Join(dir, RevokedFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var file remembered
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		return fmt.Errorf("read the revoked certificates in %s: %w (copy that file from another daemon of the cluster)", path, err)
	}
	if file.Cluster == id.clusterName() {
		id.Distrust(file.Revoked)
	}
	return nil
}

// SaveRevocations writes into dir all that id distrusts, and returns once that is on the disk.
func (id *Identity) SaveRevocations(dir string) error {
	id.saving.Lock() // or an older list could be written last
	defer id.saving.Unlock()
	text, err := json.Marshal(remembered{id.clusterName(), id.Revocations()})
	if err == nil {
		err = writeFile(dir, RevokedFile, text)
	}
	if err != nil {
		return fmt.Errorf("keep the revoked certificates in %s: %w", dir, err)
	}
	return nil
}
