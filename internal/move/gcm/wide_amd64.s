#include "go_asm.h"
#include "textflag.h"

// NEXT_KEY turns the round key in X0 into the next (FIPS 197, section 5.2), and stores it.
#define NEXT_KEY(round, constant) \
	AESKEYGENASSIST $constant, X0, X1 \
	PSHUFD $0xff, X1, X1 \
	MOVO   X0, X2 \
	PSLLO  $4, X2 \
	PXOR   X2, X0 \
	MOVO   X0, X2 \
	PSLLO  $8, X2 \
	PXOR   X2, X0 \
	PXOR   X1, X0 \
	MOVOU  X0, (16*round)(DI)

// func expandKey(roundKeys *[11]block, key *[KeySize]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ  roundKeys+0(FP), DI
	MOVQ  key+8(FP), SI
	MOVOU (SI), X0
	MOVOU X0, (DI)
	NEXT_KEY(1, 0x01)
	NEXT_KEY(2, 0x02)
	NEXT_KEY(3, 0x04)
	NEXT_KEY(4, 0x08)
	NEXT_KEY(5, 0x10)
	NEXT_KEY(6, 0x20)
	NEXT_KEY(7, 0x40)
	NEXT_KEY(8, 0x80)
	NEXT_KEY(9, 0x1b)
	NEXT_KEY(10, 0x36)
	RET

DATA reversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reversal<>+8(SB)/8, $0x0001020304050607
GLOBL reversal<>(SB), RODATA|NOPTR, $16

// The numbers 0 to 4, a block each.
DATA numbers<>+16(SB)/8, $1
DATA numbers<>+32(SB)/8, $2
DATA numbers<>+48(SB)/8, $3
DATA numbers<>+64(SB)/8, $4
GLOBL numbers<>(SB), RODATA|NOPTR, $80

DATA polynomial<>+0(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $8

// A register holds four blocks. Z0 to Z7 are the chunk's key stream, Z8 to Z10 are scratch, X11 is
// the hash so far, and Z20 to Z30 are the round keys.
#define LOW        Z12
#define MIDDLE     Z13
#define HIGH       Z14
#define COUNTERS   Z16 // with their bytes reversed
#define FOUR       Z17
#define REVERSAL   Z18
#define POLYNOMIAL Z19

#define XOR3 $0x96
#define SWAP $0x4e

#define BEGIN(stream) \
	VPSHUFB REVERSAL, COUNTERS, stream \
	VPADDD  FOUR, COUNTERS, COUNTERS \
	VPXORQ  Z20, stream, stream

#define ROUND(key) \
	VAESENC key, Z0, Z0 \
	VAESENC key, Z1, Z1 \
	VAESENC key, Z2, Z2 \
	VAESENC key, Z3, Z3 \
	VAESENC key, Z4, Z4 \
	VAESENC key, Z5, Z5 \
	VAESENC key, Z6, Z6 \
	VAESENC key, Z7, Z7

#define STORE(i, stream) \
	VAESENCLAST Z30, stream, stream \
	VPXORQ      (64*i)(SI), stream, stream \
	VMOVDQU64   stream, (64*i)(DI)

#define LOAD(i) \
	VMOVDQU64 (64*i)(DX), Z8 \
	VPSHUFB   REVERSAL, Z8, Z8

// MULTIPLY makes Karatsuba's three products of the blocks in Z8 and their powers of the key.
#define MULTIPLY(i, low, middle, high) \
	VPSHUFD    SWAP, Z8, middle \
	VPXORQ     Z8, middle, middle \
	VPCLMULQDQ $0x00, (wide_halves+64*i)(AX), middle, middle \
	VPCLMULQDQ $0x11, (wide_powers+64*i)(AX), Z8, high \
	VPCLMULQDQ $0x00, (wide_powers+64*i)(AX), Z8, low

#define ACCUMULATE(i) \
	MULTIPLY(i, Z8, Z9, Z10) \
	VPXORQ Z8, LOW, LOW \
	VPXORQ Z9, MIDDLE, MIDDLE \
	VPXORQ Z10, HIGH, HIGH

// FOLD divides by x to the 64th, and adds the result to the next part of the product.
#define FOLD(part, next) \
	VPCLMULQDQ $0x00, POLYNOMIAL, part, Z8 \
	VPSHUFD    SWAP, part, part \
	VPTERNLOGQ XOR3, Z8, part, next

// func encryptAndHash(w *wide, out, in, hashed *chunk, chunks int)
TEXT ·encryptAndHash(SB), NOSPLIT, $0-40
	MOVQ w+0(FP), AX
	MOVQ out+8(FP), DI
	MOVQ in+16(FP), SI
	MOVQ hashed+24(FP), DX
	MOVQ chunks+32(FP), CX

	VBROADCASTI32X4 reversal<>(SB), REVERSAL
	VBROADCASTI32X4 numbers<>+64(SB), FOUR
	VPBROADCASTQ    polynomial<>(SB), POLYNOMIAL
	VBROADCASTI32X4 wide_counter(AX), COUNTERS
	VPSHUFB         REVERSAL, COUNTERS, COUNTERS
	VPADDD          numbers<>(SB), COUNTERS, COUNTERS
	VMOVDQU         wide_hash(AX), X11
	VPSHUFB         reversal<>(SB), X11, X11
	VBROADCASTI32X4 (wide_roundKeys+16*0)(AX), Z20
	VBROADCASTI32X4 (wide_roundKeys+16*1)(AX), Z21
	VBROADCASTI32X4 (wide_roundKeys+16*2)(AX), Z22
	VBROADCASTI32X4 (wide_roundKeys+16*3)(AX), Z23
	VBROADCASTI32X4 (wide_roundKeys+16*4)(AX), Z24
	VBROADCASTI32X4 (wide_roundKeys+16*5)(AX), Z25
	VBROADCASTI32X4 (wide_roundKeys+16*6)(AX), Z26
	VBROADCASTI32X4 (wide_roundKeys+16*7)(AX), Z27
	VBROADCASTI32X4 (wide_roundKeys+16*8)(AX), Z28
	VBROADCASTI32X4 (wide_roundKeys+16*9)(AX), Z29
	VBROADCASTI32X4 (wide_roundKeys+16*10)(AX), Z30

	// The cipher and the hash alternate, because they use different parts of the core.
chunk:
	BEGIN(Z0); BEGIN(Z1); BEGIN(Z2); BEGIN(Z3); BEGIN(Z4); BEGIN(Z5); BEGIN(Z6); BEGIN(Z7)
	ROUND(Z21); LOAD(1); MULTIPLY(1, LOW, MIDDLE, HIGH)
	ROUND(Z22); LOAD(2); ACCUMULATE(2)
	ROUND(Z23); LOAD(3); ACCUMULATE(3)
	ROUND(Z24); LOAD(4); ACCUMULATE(4)
	ROUND(Z25); LOAD(5); ACCUMULATE(5)
	ROUND(Z26); LOAD(6); ACCUMULATE(6)
	ROUND(Z27); LOAD(7); ACCUMULATE(7)
	ROUND(Z28); LOAD(0); VPXORQ Z11, Z8, Z8; ACCUMULATE(0)
	ROUND(Z29)

	// Reduce the four sums, and add them up.
	VPTERNLOGQ XOR3, LOW, HIGH, MIDDLE
	FOLD(LOW, MIDDLE)
	FOLD(MIDDLE, HIGH)
	VEXTRACTI64X4 $1, HIGH, Y8
	VPXORQ        HIGH, Z8, Z8
	VEXTRACTI128  $1, Y8, X9
	VPXOR         X8, X9, X11

	STORE(0, Z0); STORE(1, Z1); STORE(2, Z2); STORE(3, Z3); STORE(4, Z4); STORE(5, Z5); STORE(6, Z6); STORE(7, Z7)
	ADDQ $const_chunkSize, DI
	ADDQ $const_chunkSize, SI
	ADDQ $const_chunkSize, DX
	DECQ CX
	JNZ  chunk

	VPSHUFB       reversal<>(SB), X11, X11
	VMOVDQU       X11, wide_hash(AX)
	VPSHUFB       REVERSAL, COUNTERS, Z8
	VMOVDQU       X8, wide_counter(AX)
	VZEROUPPER
	RET
