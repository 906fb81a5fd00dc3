package libvirt

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
)

// CheckQEMUCanLog fails if the daemon's usual QEMU could not keep a log of images.
func (c *Conn) CheckQEMUCanLog(ctx context.Context) error {
	program, err := thisHost{conn: c}.Emulator("qemu", "x86_64")
	if err != nil {
		return err
	}
	topics, _ := exec.CommandContext(ctx, program, "-d", "help").Output() // its exit code varies
	if !bytes.Contains(topics, []byte("trace:PATTERN")) {
		return fmt.Errorf("%s was built without the trace backend `log`, as RHEL's is", program)
	}
	return nil
}
