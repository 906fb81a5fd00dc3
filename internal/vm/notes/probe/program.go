package probe

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
)

// This file reads a hypervisor's machine code, to find where a probe is cheap and how to name a disk.

// A Program is the file that a hypervisor runs. It is kept open, so an upgrade that replaces it changes nothing.
type Program struct {
	file  *os.File
	sites []uint64 // the offsets in the file of the instructions to probe

	// The offsets of BlockBackend.root and BlockDriverState.node_name, or zero.
	root, nodeName int64
}

// Functions finds the address of each function that a program has, by its name.
type Functions func(*elf.File) (map[string]uint64, error)

// Exported is the Functions of QEMU, which exports them all for its modules.
func Exported(file *elf.File) (map[string]uint64, error) {
	symbols, err := file.DynamicSymbols()
	functions := map[string]uint64{}
	for _, s := range symbols {
		if elf.ST_TYPE(s.Info) == elf.STT_FUNC && s.Section != elf.SHN_UNDEF {
			functions[s.Name] = s.Value
		}
	}
	return functions, err
}

// OpenProgram fails unless the program can be probed within the cost that is promised.
func OpenProgram(path string, find Functions) (*Program, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	p := &Program{file: file}
	if err := p.read(find); err != nil {
		file.Close()
		return nil, err
	}
	return p, nil
}

// Close leaves the program's probes attached.
func (p *Program) Close() error { return p.file.Close() }

func (p *Program) read(find Functions) error {
	parsed, err := elf.NewFile(p.file)
	if err != nil {
		return err
	}
	if parsed.Machine != elf.EM_X86_64 {
		return fmt.Errorf("the hypervisor is built for %v, and the probe only for x86-64", parsed.Machine)
	}
	functions, err := find(parsed)
	if err != nil {
		return fmt.Errorf("list the hypervisor's functions: %w", err)
	}
	for _, name := range []string{"blk_aio_preadv", "blk_aio_pwritev"} {
		code, offset := codeAt(parsed, functions[name])
		if code == nil && len(p.sites) > 0 {
			break // a stand-in never writes
		} else if code == nil {
			return fmt.Errorf("this build of the hypervisor does not export %s", name)
		}
		push, ok := firstPush(code)
		if !ok {
			return fmt.Errorf("this build's %s begins with unknown instructions (% x)", name, code)
		}
		p.sites = append(p.sites, offset+uint64(push))
	}
	field := func(accessor string) int64 {
		code, _ := codeAt(parsed, functions[accessor])
		return fieldReadBy(code)
	}
	p.root, p.nodeName = field("blk_bs"), field("bdrv_get_node_name")
	return nil
}

// codeAt returns the start of a function and its offset in the file, or nil.
func codeAt(file *elf.File, address uint64) (code []byte, offset uint64) {
	for _, segment := range file.Progs {
		if at := address - segment.Vaddr; address != 0 && segment.Type == elf.PT_LOAD && segment.Flags&elf.PF_X != 0 && at < segment.Filesz {
			code = make([]byte, 48)
			if _, err := segment.ReadAt(code, int64(at)); err == nil {
				return code, segment.Off + at
			}
		}
	}
	return nil, 0
}

// An instruction is known by how it begins.
type instruction struct {
	begins string
	length int
}

var (
	endbr64 = instruction{"\xf3\x0f\x1e\xfa", 4}

	// harmless instructions change no argument's register, and jump only where an assertion fails.
	harmless = []instruction{
		endbr64,
		{"\x48\x83\xec", 4}, // sub $n,%rsp
		{"\x48\x8b\x42", 4}, // mov n(%rdx),%rax
		{"\x48\x85\xc0", 3}, // test %rax,%rax
		{"\x78", 2},         // js
		{"\x0f\x88", 6},     // js
	}
)

// firstPush finds a function's first push, if its arguments are still in their registers there. The kernel
// emulates a push, and must single-step most other instructions, which takes eight times as long. A breakpoint
// within an instruction would crash the guest, so nothing that is unknown is passed over.
func firstPush(code []byte) (at int, ok bool) {
	for at+2 <= len(code) {
		if op := code[at:]; op[0]&^7 == 0x50 || op[0] == 0x41 && op[1]&^7 == 0x50 {
			return at, true
		}
		i := slices.IndexFunc(harmless, func(known instruction) bool { return bytes.HasPrefix(code[at:], []byte(known.begins)) })
		if i < 0 {
			break
		}
		at += harmless[i].length
	}
	return 0, false
}

// fieldReadBy returns the offset of the field that an accessor begins by loading or pointing to, or zero.
func fieldReadBy(code []byte) int64 {
	code = bytes.TrimPrefix(code, []byte(endbr64.begins))
	code = bytes.TrimPrefix(code, []byte("\x55")) // push %rbp
	if len(code) < 7 {
		return 0
	}
	switch string(code[:3]) {
	case "\x48\x8b\x47": // mov n(%rdi),%rax
		return int64(int8(code[3]))
	case "\x48\x8d\x87": // lea n(%rdi),%rax
		return int64(int32(binary.LittleEndian.Uint32(code[3:])))
	}
	return 0
}

// NamesNodes reports whether NodeName can work.
func (p *Program) NamesNodes() bool { return p.root > 0 && p.nodeName > 0 }

// NodeName reads, from the memory of a QEMU, the name of the block node that a backend has on top now.
// It is empty or nonsense if the backend has gone.
func (p *Program) NodeName(memory io.ReaderAt, backend uint64) string {
	follow := func(address int64) int64 {
		var pointer [8]byte
		_, _ = memory.ReadAt(pointer[:], address) // or else it leads nowhere
		return int64(binary.NativeEndian.Uint64(pointer[:]))
	}
	var name [32]byte
	node := follow(follow(int64(backend) + p.root)) // a BdrvChild begins with its node
	_, _ = memory.ReadAt(name[:], node+p.nodeName)  // likewise
	text, _, _ := bytes.Cut(name[:], []byte{0})
	return string(text)
}
