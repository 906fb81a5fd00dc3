package forwarder

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"
)

// SendTestFrame tests the tunnel by sending another host a frame that belongs to no tenant. The
// other host counts the frame as dropped.
func (f *Forwarder) SendTestFrame(to netip.Addr) error {
	const experimentalType = "\x88\xb5"
	return f.sendFrames(to, experimentalType, make([]byte, 46))
}

// sendFrames sends a frame for each payload, under no tenant.
//
// Only an eBPF program can set the tunnel's destination, so sendFrames runs a small program that
// imitates send in route.h.
func (f *Forwarder) sendFrames(to netip.Addr, etherType string, payloads ...[]byte) error {
	const key, keySize, remote, ttl, local = -48, 44, 4, 21, 28 // a struct bpf_tunnel_key on the stack, and its fields
	number := func(addr netip.Addr) int64 { return int64(int32(binary.BigEndian.Uint32(addr.AsSlice()))) }
	code := asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1)}
	for at := int16(key); at < 0; at += 4 {
		code = append(code, asm.StoreImm(asm.RFP, at, 0, asm.Word))
	}
	code = append(code,
		asm.StoreImm(asm.RFP, key+remote, number(to), asm.Word), asm.StoreImm(asm.RFP, key+local, number(f.self), asm.Word), asm.StoreImm(asm.RFP, key+ttl, 64, asm.Byte),
		asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, key), asm.Mov.Imm(asm.R3, keySize), asm.Mov.Imm(asm.R4, unix.BPF_F_ZERO_CSUM_TX), asm.FnSkbSetTunnelKey.Call(),
		asm.Mov.Reg(asm.R1, asm.R6), asm.Mov.Imm(asm.R2, int32(f.tunnel.Attrs().Index)), asm.Mov.Imm(asm.R3, 0), asm.FnCloneRedirect.Call(),
		asm.Return(),
	)
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "test_frame", Type: ebpf.SchedCLS, Instructions: code, License: "Apache-2.0"})
	if err == nil {
		defer program.Close()
		const macs = "\x02\x00\x00\x00\x00\x01\x02\x00\x00\x00\x00\x02"
		for i := 0; i < len(payloads) && err == nil; i++ {
			_, err = program.Run(&ebpf.RunOptions{Data: append([]byte(macs+etherType), payloads[i]...)})
		}
	}
	if err != nil {
		return fmt.Errorf("send a frame to %s: %w", to, err)
	}
	return nil
}
