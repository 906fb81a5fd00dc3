#include "go_asm.h"
#include "textflag.h"

// The loop prefetches this far ahead, because a CPU's own prefetcher stops at the end of each small
// page. A prefetch never faults, so it allocates no hole. journal/mapped-hash.md has the measurements.
#define AHEAD 4096

// The indices of the even and of the odd quadwords in a pair of registers, a byte for each.
DATA halves<>+0(SB)/8, $0x0e0c0a0806040200
DATA halves<>+8(SB)/8, $0x0f0d0b0907050301
GLOBL halves<>(SB), RODATA|NOPTR, $16

// MULTIPLY adds eight units to the eight partial sums of one pass. Z4 has the units' low words and
// Z5 their high ones. VPMULUDQ multiplies the even words, so the odd ones are shifted into their place.
#define MULTIPLY(pass, sums) \
	VPADDD   (nhKey_low+8*pass)(AX), Z4, Z6;  \
	VPADDD   (nhKey_high+8*pass)(AX), Z5, Z7; \
	VPSRLQ   $32, Z6, Z8;                     \
	VPSRLQ   $32, Z7, Z9;                     \
	VPMULUDQ Z6, Z7, Z6;                      \
	VPMULUDQ Z8, Z9, Z8;                      \
	VPADDQ   Z6, Z8, Z6;                      \
	VPADDQ   Z6, sums, sums

// STORE adds up the partial sums of one pass. z, y and x are one register at its three widths.
#define STORE(pass, z, y, x) \
	VEXTRACTI64X4 $1, z, Y6; \
	VPADDQ        Y6, y, y;  \
	VEXTRACTI128  $1, y, X6; \
	VPADDQ        X6, x, x;  \
	VPSRLDQ       $8, x, X6; \
	VPADDQ        X6, x, x;  \
	VMOVQ         x, (8*pass)(DI)

// func sumAVX512(key *nhKey, value *nhValue, data []byte, copied *byte)
TEXT ·sumAVX512(SB), NOSPLIT, $0-48
	MOVQ      key+0(FP), AX
	MOVQ      value+8(FP), DI
	MOVQ      data_base+16(FP), SI
	MOVQ      data_len+24(FP), DX
	MOVQ      copied+40(FP), BX
	ADDQ      SI, DX                // the end of the data
	VPMOVZXBQ halves<>+0(SB), Z10
	VPMOVZXBQ halves<>+8(SB), Z11
	VPXORQ    Z0, Z0, Z0
	VPXORQ    Z1, Z1, Z1
	VPXORQ    Z2, Z2, Z2
	VPXORQ    Z3, Z3, Z3
	JMP       more

step:
	PREFETCHT1 AHEAD(SI)
	PREFETCHT1 (AHEAD+64)(SI)
	VMOVDQU64  (SI), Z4
	VMOVDQU64  64(SI), Z6
	TESTQ      BX, BX
	JZ         hash
	VMOVDQU64  Z4, (BX)
	VMOVDQU64  Z6, 64(BX)
	ADDQ       $const_wideStep, BX

hash:
	VMOVDQA64  Z4, Z5
	VPERMT2Q   Z6, Z10, Z4
	VPERMT2Q   Z6, Z11, Z5
	MULTIPLY(0, Z0)
	MULTIPLY(1, Z1)
	MULTIPLY(2, Z2)
	MULTIPLY(3, Z3)
	ADDQ       $const_wideStep, SI
	ADDQ       $(const_wideStep/2), AX

more:
	CMPQ SI, DX
	JB   step

	STORE(0, Z0, Y0, X0)
	STORE(1, Z1, Y1, X1)
	STORE(2, Z2, Y2, X2)
	STORE(3, Z3, Y3, X3)
	VZEROUPPER
	RET
