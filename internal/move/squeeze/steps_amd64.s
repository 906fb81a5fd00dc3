#include "go_asm.h"
#include "textflag.h"

#define STEP      R8 // points to its first field
#define LITERALS  R9
#define COVERED   DI
#define COPIED    AX
#define REPEATED  CX
#define DISTANCE  R10

#define FIELD(field) (field*const_fieldSize)(STEP)
#define STEPS(name)  (matcher_steps+name)(BX)

// COPY_REST copies the literals after the first vector.
#define COPY_REST(from, to, again) \
	MOVL     $64, R15 \
again: \
	VMOVDQU8 (from)(R15*1), Z0 \
	VMOVDQU8 Z0, (to)(R15*1) \
	ADDL     $64, R15 \
	CMPL     R15, COPIED \
	JLT      again

// func describeAVX512(m *matcher, data, literals []byte, matches int)
TEXT ·describeAVX512(SB), NOSPLIT, $0-64
	MOVQ   m+0(FP), BX
	MOVQ   data_base+8(FP), SI
	MOVQ   literals_base+32(FP), LITERALS
	ADDQ   STEPS(steps_literalsUsed), LITERALS
	LEAQ   STEPS(steps_fields), STEP
	ADDQ   STEPS(steps_count), STEP
	MOVQ   STEPS(steps_covered), COVERED
	MOVL   STEPS(steps_lastDistance), DISTANCE
	LEAQ   matcher_matches(BX), R11
	MOVQ   matches+56(FP), R12
	IMUL3Q $match__size, R12, R12
	ADDQ   R11, R12
	XORL   R13, R13
	JMP    check

match:
	MOVL match_start(R11), COPIED
	MOVL match_end(R11), REPEATED
	MOVL match_distance(R11), R14
	SUBL COPIED, REPEATED
	SUBL COVERED, COPIED

	VMOVDQU8 (SI)(COVERED*1), Z0
	VMOVDQU8 Z0, (LITERALS)
	CMPL     COPIED, $64
	JGT      manyLiterals

copied:
	CMPL REPEATED, $const_longestCopy
	JGT  longMatch

step:
	MOVB    COPIED, FIELD(const_literalLength)
	MOVB    REPEATED, FIELD(const_matchLength)
	MOVL    R14, DX
	CMPL    DX, DISTANCE
	MOVL    DX, DISTANCE
	CMOVLEQ R13, DX
	MOVB    DX, FIELD(const_distanceLow)
	SHRL    $8, DX
	MOVB    DX, FIELD(const_distanceMiddle)
	SHRL    $8, DX
	MOVB    DX, FIELD(const_distanceHigh)
	INCQ    STEP
	ADDQ    COPIED, LITERALS
	ADDL    COPIED, COVERED
	ADDL    REPEATED, COVERED
	CMPL    COVERED, match_end(R11)
	JLT     unfinished
	ADDQ    $match__size, R11

check:
	CMPQ R11, R12
	JCS  match
	SUBQ literals_base+32(FP), LITERALS
	MOVQ LITERALS, STEPS(steps_literalsUsed)
	LEAQ STEPS(steps_fields), DX
	SUBQ DX, STEP
	MOVQ STEP, STEPS(steps_count)
	MOVQ COVERED, STEPS(steps_covered)
	MOVL DISTANCE, STEPS(steps_lastDistance)
	VZEROUPPER
	RET

manyLiterals:
	CMPL COPIED, $const_longestCopy
	JLE  fits
	MOVL $const_longestCopy, COPIED
	XORL REPEATED, REPEATED
	MOVL DISTANCE, R14

fits:
	LEAQ (SI)(COVERED*1), DX
	COPY_REST(DX, LITERALS, literalVector)
	JMP  copied

longMatch:
	MOVL $const_longestCopy, REPEATED
	JMP  step

unfinished:
	CMPL COVERED, match_start(R11)
	JLT  match
	XORL COPIED, COPIED
	MOVL match_end(R11), REPEATED
	SUBL COVERED, REPEATED
	JMP  copied

// Here COVERED is a pointer. Each step is checked before it touches anything, and then reaches
// at most the Slack beyond the ends that were checked.
//
// func replayAVX512(m *matcher, out, literals []byte) bool
TEXT ·replayAVX512(SB), NOSPLIT, $0-57
	MOVB $0, ret+56(FP)
	MOVQ m+0(FP), BX
	MOVQ out_base+8(FP), COVERED
	MOVQ out_len+16(FP), R12
	ADDQ COVERED, R12
	MOVQ literals_base+32(FP), LITERALS
	MOVQ literals_len+40(FP), R13
	ADDQ LITERALS, R13
	LEAQ STEPS(steps_fields), STEP
	MOVQ STEPS(steps_count), R11
	ADDQ STEP, R11
	MOVL $1, DISTANCE
	LEAQ ·cycles(SB), BX
	JMP  check

step:
	MOVBLZX FIELD(const_distanceLow), DX
	MOVBLZX FIELD(const_distanceMiddle), AX
	MOVBLZX FIELD(const_distanceHigh), CX
	SHLL    $8, AX
	SHLL    $16, CX
	ORL     AX, DX
	ORL     CX, DX
	CMOVLNE DX, DISTANCE
	MOVBLZX FIELD(const_literalLength), COPIED
	MOVBLZX FIELD(const_matchLength), REPEATED
	INCQ    STEP

	// The repeat goes from SI to R14.
	LEAQ (LITERALS)(COPIED*1), DX
	CMPQ DX, R13
	JHI  end
	LEAQ (COVERED)(COPIED*1), SI
	LEAQ (SI)(REPEATED*1), R14
	CMPQ R14, R12
	JHI  end
	MOVQ SI, DX
	SUBQ out_base+8(FP), DX
	CMPQ DISTANCE, DX
	JHI  end

	VMOVDQU8 (LITERALS), Z0
	VMOVDQU8 Z0, (COVERED)
	CMPL     COPIED, $64
	JGT      manyLiterals

copied:
	ADDQ     COPIED, LITERALS
	MOVQ     R14, COVERED
	MOVL     $64, DX
	CMPL     DISTANCE, DX
	CMOVLLT  DISTANCE, DX
	SHLL     $6, DX
	VMOVDQU8 (BX)(DX*1), Z1
	MOVQ     DISTANCE, DX
	NEGQ     DX

repeatedVector:
	VPERMB   (SI)(DX*1), Z1, Z0
	VMOVDQU8 Z0, (SI)
	ADDQ     $64, SI
	CMPQ     SI, R14
	JCS      repeatedVector

check:
	CMPQ STEP, R11
	JCS  step
	MOVQ m+0(FP), BX
	SUBQ out_base+8(FP), COVERED
	MOVQ COVERED, STEPS(steps_covered)
	SUBQ literals_base+32(FP), LITERALS
	MOVQ LITERALS, STEPS(steps_literalsUsed)
	MOVB $1, ret+56(FP)

end:
	VZEROUPPER
	RET

manyLiterals:
	COPY_REST(LITERALS, COVERED, literalVector)
	JMP copied
