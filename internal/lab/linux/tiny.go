package linux

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

//go:embed tiny/guest.c
var tinySource string

// tinyFlags keep the data off the code's pages, where an emulator checks every store for changed code.
const tinyFlags = "-m32 -O1 -ffreestanding -fno-pie -fno-stack-protector -fno-strict-aliasing -mgeneral-regs-only " +
	"-nostdlib -static -Wl,-N,-Ttext=0x100000,-Tdata=0x110000,--build-id=none -x c -"

// BuildTiny compiles a guest with no operating system to path. It uses 256 MiB of its memory,
// rewrites about 20 MB of that a second whatever its workload, and answers requests.
//
// After a move, an emulator takes tens of milliseconds to translate Linux's code again. The tiny
// guest has next to no code, so its silence is the move's own.
func BuildTiny(path string) (Image, error) {
	cc := exec.Command("cc", append(strings.Fields(tinyFlags), "-o", path)...)
	cc.Stdin = strings.NewReader(tinySource)
	if said, err := cc.CombinedOutput(); err != nil {
		return Image{}, fmt.Errorf("compile the tiny guest: %w\n%s  try: apt-get install gcc", err, said)
	}
	return Image{Kernel: path, tiny: true}, os.Chmod(path, 0o644) // whatever the umask: QEMU is not root
}
