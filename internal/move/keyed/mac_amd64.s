#include "go_asm.h"
#include "textflag.h"

// Z0 to Z3 hold the sixteen states.
#define EACH(op, offset) \
	VBROADCASTI32X4 offset(AX), Z4; \
	op              Z4, Z0, Z0;     \
	op              Z4, Z1, Z1;     \
	op              Z4, Z2, Z2;     \
	op              Z4, Z3, Z3

// func chainVAES(roundKeys *gcm.RoundKeys, blocks *macBlocks)
TEXT ·chainVAES(SB), NOSPLIT, $0-16
	MOVQ   roundKeys+0(FP), AX
	MOVQ   blocks+8(FP), DI
	MOVQ   DI, SI
	MOVQ   $const_blocksPerMessage, CX
	VPXORQ Z0, Z0, Z0
	VPXORQ Z1, Z1, Z1
	VPXORQ Z2, Z2, Z2
	VPXORQ Z3, Z3, Z3

block:
	VPXORQ (SI), Z0, Z0
	VPXORQ 64(SI), Z1, Z1
	VPXORQ 128(SI), Z2, Z2
	VPXORQ 192(SI), Z3, Z3
	EACH(VPXORQ, 0)
	EACH(VAESENC, 16)
	EACH(VAESENC, 32)
	EACH(VAESENC, 48)
	EACH(VAESENC, 64)
	EACH(VAESENC, 80)
	EACH(VAESENC, 96)
	EACH(VAESENC, 112)
	EACH(VAESENC, 128)
	EACH(VAESENC, 144)
	EACH(VAESENCLAST, 160)
	ADDQ   $256, SI
	DECQ   CX
	JNZ    block

	VMOVDQU64 Z0, (DI)
	VMOVDQU64 Z1, 64(DI)
	VMOVDQU64 Z2, 128(DI)
	VMOVDQU64 Z3, 192(DI)
	VZEROUPPER
	RET
