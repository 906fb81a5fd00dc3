#include "go_asm.h"
#include "textflag.h"

#define AT_MOST $2
#define UNEQUAL $4

#define SPREAD(value, to) \
	MOVL         value, AX \
	VPBROADCASTD AX, to

// KEEP appends the lanes that K1 marks to the matcher's first and second, at the index DI.
#define KEEP(first, second) \
	VPCOMPRESSD.Z first, K1, Z2 \
	VPCOMPRESSD.Z second, K1, Z3 \
	VMOVDQU32     Z2, matcher_first(BX)(DI*4) \
	VMOVDQU32     Z3, matcher_second(BX)(DI*4) \
	KMOVW         K1, AX \
	POPCNTL       AX, AX \
	ADDQ          AX, DI

// func sampleAVX512(m *matcher, data []byte, from, to int, skipped uint32) int
TEXT ·sampleAVX512(SB), NOSPLIT, $0-64
	MOVQ         m+0(FP), BX
	MOVQ         data_base+8(FP), SI
	MOVQ         from+32(FP), CX
	MOVQ         to+40(FP), DX
	MOVL         skipped+48(FP), AX
	VPBROADCASTD AX, Z4
	SPREAD($const_firstFactor, Z5)
	SPREAD($const_secondFactor, Z6)
	SPREAD($const_positionMask, Z7)
	SPREAD($16, Z8)
	VMOVDQU8     ·windows(SB), Z9
	SPREAD($(0x01010101*(const_hashedBytes-4)), Z10)
	VPADDB       Z9, Z10, Z10
	VPMOVZXBD    ·cycles+(64*64)(SB), Z0
	VPBROADCASTD CX, Z11
	VPADDD       Z0, Z11, Z11                        // the positions
	MOVL         $1, AX
	KMOVW        AX, K3
	XORL         DI, DI

vector:
	VMOVDQU    const_lookBehind(SI)(CX*1), Y1
	VPERMB     Z1, Z9, Z0
	VPERMB     Z1, Z10, Z1
	VPMULLD    Z5, Z0, Z0
	VPMULLD    Z6, Z1, Z1
	VPADDD     Z1, Z0, Z0
	VPTESTMD   Z0, Z0, K2
	KORW       K3, K2, K2
	VPTESTNMD  Z4, Z0, K2, K1
	VPSRLD     $const_slotShift, Z0, Z1
	VPSLLD     $const_tableBits, Z0, Z0
	VPTERNLOGD $0xd8, Z7, Z11, Z0             // the position where Z7 is set
	KEEP(Z0, Z1)
	VPADDD     Z8, Z11, Z11
	ADDQ       $16, CX
	CMPQ       CX, DX
	JLT        vector
	MOVQ       DI, ret+56(FP)
	VZEROUPPER
	RET

// EXCHANGE puts an entry in its slot, and the old entry in the place of the slot's number.
#define EXCHANGE(i) \
	MOVL (matcher_second+4*i)(SI), AX \
	MOVL (matcher_first+4*i)(SI), R8 \
	MOVL matcher_table(BX)(AX*4), R9 \
	MOVL R8, matcher_table(BX)(AX*4) \
	MOVL R9, (matcher_second+4*i)(SI)

// func lookUpAVX512(m *matcher, samples int) int
TEXT ·lookUpAVX512(SB), NOSPLIT, $0-24
	MOVQ m+0(FP), BX
	MOVQ samples+8(FP), DX
	MOVQ BX, SI
	MOVQ DX, CX
	JMP  checkEight

eight:
	EXCHANGE(0); EXCHANGE(1); EXCHANGE(2); EXCHANGE(3); EXCHANGE(4); EXCHANGE(5); EXCHANGE(6); EXCHANGE(7)
	ADDQ $32, SI

checkEight:
	SUBQ $8, CX
	JGE  eight
	ADDQ $8, CX
	JZ   exchanged

one:
	EXCHANGE(0)
	ADDQ $4, SI
	DECQ CX
	JNZ  one

exchanged:
	// The lanes beyond the end get an impossible distance.
	SPREAD($const_positionMask, Z7)
	VPXORD    Z4, Z4, Z4             // the distances of the vector before
	VMOVDQU32 Z4, matcher_first(SI)
	VMOVDQU32 Z7, matcher_second(SI)
	XORL      DI, DI

vector:
	VMOVDQU32 matcher_first(BX)(CX*4), Z0
	VPSUBD    matcher_second(BX)(CX*4), Z0, Z1
	VALIGND   $15, Z4, Z1, Z5
	VMOVDQA32 Z1, Z4
	VPCMPUD   AT_MOST, Z7, Z1, K2
	VPCMPUD   UNEQUAL, Z5, Z1, K2, K1
	VPANDD    Z7, Z0, Z0
	KEEP(Z0, Z1)
	ADDQ      $16, CX
	CMPQ      CX, DX
	JLT       vector
	MOVQ      DI, ret+16(FP)
	VZEROUPPER
	RET

#define START        AX
#define DISTANCE     BX
#define FINISH       CX
#define LAST         DI // points to the last match, whose fields are also in these three
#define OLD_START    R8
#define OLD_FINISH   R9
#define OLD_DISTANCE R10
#define PLACE        R11
#define TO_BEAT      R12
#define CANDIDATE    R13
#define NO_MORE      R14

// DIFFERENCES has a bit for each byte of the vector at a position that does not match.
#define DIFFERENCES(position, bits) \
	MOVL     position, DX \
	SUBL     DISTANCE, DX \
	VMOVDQU8 (SI)(position*1), Z0 \
	VPCMPUB  UNEQUAL, (SI)(DX*1), Z0, K1 \
	KMOVQ    K1, bits

// func chooseAVX512(m *matcher, data []byte, candidates int) int
TEXT ·chooseAVX512(SB), NOSPLIT, $0-48
	MOVQ m+0(FP), CANDIDATE
	MOVQ data_base+8(FP), SI
	MOVQ candidates+32(FP), AX
	LEAQ (CANDIDATE)(AX*4), NO_MORE
	LEAQ matcher_matches(CANDIDATE), LAST
	MOVL match_start(LAST), OLD_START
	MOVL match_end(LAST), OLD_FINISH
	MOVL match_distance(LAST), OLD_DISTANCE
	MOVL $(const_shortestMatch-1), R15
	JMP  check

candidate:
	MOVL    matcher_first(CANDIDATE), START
	MOVL    matcher_second(CANDIDATE), DISTANCE
	ADDQ    $4, CANDIDATE
	DIFFERENCES(START, FINISH)
	MOVBLZX FINISH, R11                               // those of the lookBehind
	SHRQ    $const_lookBehind, FINISH
	JZ      long
	TZCNTQ  FINISH, FINISH
	LEAL    const_lookBehind(START)(FINISH*1), FINISH

measured:
	LZCNTL R11, R11
	ADDL   $32, START
	SUBL   R11, START

	// Would it follow the last match, or replace it? DX is the earliest that it could start.
	LEAQ    match__size(LAST), PLACE
	MOVL    OLD_FINISH, TO_BEAT
	SUBL    OLD_START, TO_BEAT
	LEAL    -const_lazyBytes(START), DX
	CMPL    DX, OLD_START
	MOVL    OLD_FINISH, DX
	CMOVQLE LAST, PLACE
	CMOVLLE OLD_START, DX
	CMOVLGT R15, TO_BEAT
	CMPL    START, DX
	CMOVLLT DX, START

	ADDL    START, TO_BEAT
	CMPL    FINISH, TO_BEAT
	CMOVQGT PLACE, LAST
	CMOVLGT START, OLD_START
	CMOVLGT FINISH, OLD_FINISH
	CMOVLGT DISTANCE, OLD_DISTANCE
	MOVL    OLD_START, match_start(LAST)
	MOVL    OLD_FINISH, match_end(LAST)
	MOVL    OLD_DISTANCE, match_distance(LAST)

check:
	CMPQ CANDIDATE, NO_MORE
	JCS  candidate
	LEAQ -matcher_matches(LAST), AX
	SUBQ m+0(FP), AX
	XORL DX, DX
	MOVL $match__size, CX
	DIVL CX
	MOVQ AX, ret+40(FP)
	VZEROUPPER
	RET

long:
	LEAL 64(START), FINISH

extend:
	DIFFERENCES(FINISH, R12)
	TZCNTQ  R12, DX
	ADDL    DX, FINISH
	CMPQ    FINISH, data_len+16(FP)
	CMOVQGE data_len+16(FP), FINISH
	JGE     skip
	TESTQ   R12, R12
	JZ      extend

skip:
	CMPQ CANDIDATE, NO_MORE
	JCC  measured
	LEAL (-2*const_lookBehind)(FINISH), DX
	CMPL matcher_first(CANDIDATE), DX
	JGE  measured
	ADDQ $4, CANDIDATE
	JMP  skip
