package diskreader

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"os/exec"
	"syscall"
)

// This file reads an image on Ceph while a guest on another host writes it.
//
// The image must be opened read-only, which sets no watch and never asks for its lock. QEMU's tools
// cannot do that, and librbd cannot be linked into a static program. So the child uses Ceph's own
// binding for Python. It is given a line of JSON before its first order.

//go:embed rbd.py
var rbdScript string

// An RBD says where an image is, and who may read it.
type RBD struct {
	Pool     string            `json:"pool"`
	Name     string            `json:"name"`
	Snapshot string            `json:"snapshot"`
	User     string            `json:"user"`
	Config   string            `json:"config"`  // a file, which need not exist
	Options  map[string]string `json:"options"` // Ceph's, such as mon_host and key
}

// OpenRBD starts the child as a user. It can be read until ctx ends.
func OpenRBD(ctx context.Context, image RBD, as *syscall.Credential) (*Reader, error) {
	child := exec.Command("/usr/bin/python3", "-I", "-c", rbdScript)
	child.Env, child.SysProcAttr = []string{}, &syscall.SysProcAttr{Credential: as}
	r, err := start(ctx, child)
	if err == nil {
		_ = json.NewEncoder(r.orders).Encode(image) // describe says why the child has gone
		err = r.describe()
	}
	if err != nil {
		return nil, fmt.Errorf("read from Ceph, which needs python3-rbd: %w", err)
	}
	return r, nil
}
