#include "go_asm.h"
#include "textflag.h"

#define BELOW $1
#define ABOVE $6

// KEEP appends the bytes of Z0 that K1 marks to DI, and leaves the marks in AX.
#define KEEP \
	VPCOMPRESSB.Z Z0, K1, Z1 \
	VMOVDQU8      Z1, (DI) \
	KMOVQ         K1, AX \
	POPCNTQ       AX, DX \
	ADDQ          DX, DI

// REPLACE takes the bytes of Z0 that K1 marks from DI.
#define REPLACE \
	VMOVDQU8  (DI), Z1 \
	VPEXPANDB Z1, K1, Z0 \
	KMOVQ     K1, AX \
	POPCNTQ   AX, AX \
	ADDQ      AX, DI

// func translateAVX512(out, in []byte, table *[256]byte)
TEXT ·translateAVX512(SB), NOSPLIT, $0-56
	MOVQ     out_base+0(FP), DI
	MOVQ     in_base+24(FP), SI
	MOVQ     table+48(FP), AX
	VMOVDQU8 (AX), Z4
	VMOVDQU8 64(AX), Z5
	VMOVDQU8 128(AX), Z6
	VMOVDQU8 192(AX), Z7
	XORL     CX, CX
	JMP      check

vector:
	VMOVDQU8  (SI)(CX*1), Z0
	VPMOVB2M  Z0, K1
	VMOVDQA64 Z0, Z1
	VPERMI2B  Z5, Z4, Z0
	VPERMI2B  Z7, Z6, Z1
	VMOVDQU8  Z1, K1, Z0
	VMOVDQU8  Z0, (DI)(CX*1)
	ADDQ      $64, CX

check:
	CMPQ CX, in_len+32(FP)
	JLT  vector
	VZEROUPPER
	RET

// func keepDeeperAVX512(ranks, deeper []byte, l *level) int
TEXT ·keepDeeperAVX512(SB), NOSPLIT, $0-64
	MOVQ         ranks_base+0(FP), SI
	MOVQ         deeper_base+24(FP), DI
	MOVQ         l+48(FP), AX
	VPBROADCASTB level_lastRank(AX), Z4
	XORL         CX, CX
	JMP          check

vector:
	VMOVDQU8 (SI)(CX*1), Z0
	VPCMPUB  ABOVE, Z4, Z0, K1
	KEEP
	ADDQ     $64, CX

check:
	CMPQ CX, ranks_len+8(FP)
	JLT  vector
	SUBQ deeper_base+24(FP), DI
	MOVQ DI, ret+56(FP)
	VZEROUPPER
	RET

// func climbAVX512(ranks, deeper, planes []byte, l *level)
TEXT ·climbAVX512(SB), NOSPLIT, $0-80
	MOVQ         ranks_base+0(FP), SI
	MOVQ         deeper_base+24(FP), DI
	MOVQ         planes_base+48(FP), BX
	MOVQ         l+72(FP), AX
	VPBROADCASTB level_lastRank(AX), Z4
	VPBROADCASTB level_offset(AX), Z5
	MOVBLZX      level_bits(AX), R8
	MOVL         $1, AX
	VPBROADCASTB AX, Z6
	XORL         CX, CX
	JMP          check

vector:
	VMOVDQU8 (SI)(CX*1), Z0
	VPCMPUB  ABOVE, Z4, Z0, K1
	VPADDB   Z5, Z0, Z0
	REPLACE
	MOVL     R8, DX

plane:
	VPTESTMB Z6, Z0, K2
	KMOVQ    K2, (BX)
	VPANDNQ  Z0, Z6, Z0 // so that no bit is shifted into the next byte
	VPSRLW   $1, Z0, Z0
	ADDQ     $8, BX
	DECL     DX
	JNZ      plane
	VMOVDQU8 Z0, (SI)(CX*1)
	ADDQ     $64, CX

check:
	CMPQ CX, ranks_len+8(FP)
	JLT  vector
	VZEROUPPER
	RET

// func descendAVX512(nodes, deeper, planes []byte, l *level) int
TEXT ·descendAVX512(SB), NOSPLIT, $0-88
	MOVQ         nodes_base+0(FP), SI
	MOVQ         nodes_len+8(FP), R9
	MOVQ         deeper_base+24(FP), DI
	MOVQ         planes_base+48(FP), BX
	MOVQ         l+72(FP), AX
	VPBROADCASTB level_inner(AX), Z4
	MOVBLZX      level_bits(AX), R8
	MOVL         $1, AX
	VPBROADCASTB AX, Z6
	XORL         AX, AX
	XORL         CX, CX
	JMP          check

vector:
	VMOVDQU8 (SI)(CX*1), Z0
	MOVL     R8, DX

plane:
	KMOVQ    -8(BX)(DX*8), K2
	VPADDB   Z0, Z0, Z0
	VPADDB   Z6, Z0, K2, Z0
	DECL     DX
	JNZ      plane
	LEAQ     (BX)(R8*8), BX
	VMOVDQU8 Z0, (SI)(CX*1)
	VPCMPUB  BELOW, Z4, Z0, K1
	KEEP
	ADDQ     $64, CX

check:
	CMPQ CX, R9
	JLT  vector

	// What the last vector kept from beyond the end does not count.
	DECQ    R9
	SHRXQ   R9, AX, AX
	SHRQ    $1, AX
	POPCNTQ AX, AX
	SUBQ    AX, DI
	SUBQ    deeper_base+24(FP), DI
	MOVQ    DI, ret+80(FP)
	VZEROUPPER
	RET

// func resolveAVX512(nodes, deeper []byte, l *level)
TEXT ·resolveAVX512(SB), NOSPLIT, $0-56
	MOVQ         nodes_base+0(FP), SI
	MOVQ         deeper_base+24(FP), DI
	MOVQ         l+48(FP), AX
	VPBROADCASTB level_inner(AX), Z4
	VPBROADCASTB level_offset(AX), Z5
	XORL         CX, CX
	JMP          check

vector:
	VMOVDQU8 (SI)(CX*1), Z0
	VPCMPUB  BELOW, Z4, Z0, K1
	VPSUBB   Z5, Z0, Z0
	REPLACE
	VMOVDQU8 Z0, (SI)(CX*1)
	ADDQ     $64, CX

check:
	CMPQ CX, nodes_len+8(FP)
	JLT  vector
	VZEROUPPER
	RET
