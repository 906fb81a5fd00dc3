#include "go_asm.h"
#include "textflag.h"

#define UNEQUAL $4

// func agreementAVX512(data, guess *block) int
TEXT ·agreementAVX512(SB), NOSPLIT, $0-24
	MOVQ data+0(FP), SI
	MOVQ guess+8(FP), DX
	XORL BX, BX
	XORL CX, CX

vector:
	VMOVDQU8 (SI)(CX*1), Z0
	VPCMPEQB (DX)(CX*1), Z0, K1
	KMOVQ    K1, AX
	POPCNTQ  AX, AX
	ADDQ     AX, BX
	ADDQ     $const_agreementStep, CX
	CMPQ     CX, $const_blockSize
	JLT      vector
	MOVQ     BX, ret+16(FP)
	VZEROUPPER
	RET

// func siftAVX512(data, guess *block, mask *blockMask, kept []byte) int
TEXT ·siftAVX512(SB), NOSPLIT, $0-56
	MOVQ data+0(FP), SI
	MOVQ guess+8(FP), DX
	MOVQ mask+16(FP), BX
	MOVQ kept_base+24(FP), DI
	XORL CX, CX

vector:
	VMOVDQU8      (SI)(CX*8), Z0
	VPCMPUB       UNEQUAL, (DX)(CX*8), Z0, K1
	VPCOMPRESSB.Z Z0, K1, Z1
	VMOVDQU8      Z1, (DI)
	KMOVQ         K1, AX
	MOVQ          AX, (BX)(CX*1)
	POPCNTQ       AX, AX
	ADDQ          AX, DI
	ADDQ          $8, CX
	CMPQ          CX, $(const_blockSize/8)
	JLT           vector
	SUBQ          kept_base+24(FP), DI
	MOVQ          DI, ret+48(FP)
	VZEROUPPER
	RET

// func unsiftAVX512(data, guess *block, mask *blockMask, kept []byte) int
TEXT ·unsiftAVX512(SB), NOSPLIT, $0-56
	MOVQ data+0(FP), DI
	MOVQ guess+8(FP), DX
	MOVQ mask+16(FP), BX
	MOVQ kept_base+24(FP), SI
	XORL CX, CX

vector:
	MOVQ      (BX)(CX*1), AX
	KMOVQ     AX, K1
	VMOVDQU8  (DX)(CX*8), Z0
	VMOVDQU8  (SI), Z1
	VPEXPANDB Z1, K1, Z0
	VMOVDQU8  Z0, (DI)(CX*8)
	POPCNTQ   AX, AX
	ADDQ      AX, SI
	ADDQ      $8, CX
	CMPQ      CX, $(const_blockSize/8)
	JLT       vector
	SUBQ      kept_base+24(FP), SI
	MOVQ      SI, ret+48(FP)
	VZEROUPPER
	RET
