// Package initramfs writes the archive that Linux unpacks as its first filesystem.
package initramfs

import (
	"bytes"
	"cmp"
	"debug/elf"
	"fmt"
	"os"
	"os/exec"
	"path"
	"regexp"

	"golang.org/x/sys/unix"
)

// An Archive is an initramfs being written, in cpio's "newc" format.
type Archive struct {
	data  []byte
	names map[string]bool
	err   error // the first
}

// Add adds an executable file, and the directories above it.
func (a *Archive) Add(name string, contents []byte) { a.entry(name, unix.S_IFREG|0o755, contents) }

func (a *Archive) entry(name string, mode int, contents []byte) {
	if name == "/" || name == "." || a.names[name] {
		return
	}
	a.entry(path.Dir(name), unix.S_IFDIR|0o755, nil)
	if a.names == nil {
		a.names = map[string]bool{}
	}
	a.names[name] = true

	// Inode, mode, owner and group, links, time, size, four device numbers, the name's size, checksum.
	a.data = fmt.Appendf(a.data, "070701%08x%08x%016x%08x%08x%08x%032x%08x%08x%s\x00", len(a.names), mode, 0, 1, 0, len(contents), 0, len(name)+1, 0, name)
	a.data = append(pad(a.data), contents...)
	a.data = pad(a.data)
}

func pad(b []byte) []byte { return append(b, make([]byte, -len(b)&3)...) }

// AddFile adds a copy of a file of this machine.
func (a *Archive) AddFile(name, from string) {
	contents, err := os.ReadFile(from)
	a.err = cmp.Or(a.err, err)
	a.Add(name, contents)
}

// libraries finds the paths in what ldd prints.
var libraries = regexp.MustCompile(`(/\S+) \(0x`)

// AddProgram adds a program, and the shared libraries that it needs.
func (a *Archive) AddProgram(name, program string) {
	from, err := exec.LookPath(program)
	if err != nil {
		a.err = cmp.Or(a.err, err)
		return
	}
	contents, err := os.ReadFile(from)
	a.err = cmp.Or(a.err, err)
	a.Add(name, loadedPart(contents))

	listing, _ := exec.Command("ldd", from).Output() // it fails on a static program
	for _, match := range libraries.FindAllStringSubmatch(string(listing), -1) {
		a.AddFile(match[1], match[1])
	}
}

// loadedPart cuts off a program's symbols, which would only take up the guest's memory.
func loadedPart(program []byte) []byte {
	file, err := elf.NewFile(bytes.NewReader(program))
	if err != nil {
		return program
	}
	var end uint64
	for _, segment := range file.Progs {
		end = max(end, segment.Off+segment.Filesz)
	}
	return program[:min(end, uint64(len(program)))]
}

// Finish returns the archive, and the first error that adding a file met.
func (a *Archive) Finish() ([]byte, error) {
	a.entry("TRAILER!!!", 0, nil)
	return a.data, a.err
}
