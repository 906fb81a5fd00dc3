#include "go_asm.h"
#include "textflag.h"

// func preadv(d *Disk, offset int64, request *vectors) int
TEXT ·preadv(SB), NOSPLIT, $0-32
	MOVQ d+0(FP), DI
	MOVQ offset+8(FP), SI
	MOVQ request+16(FP), DX
	CALL blk_aio_preadv<>(SB)
	MOVQ AX, ret+24(FP)
	RET

// blk_aio_preadv takes its arguments as a function of C's does.
TEXT blk_aio_preadv<>(SB), NOSPLIT|NOFRAME, $0
	PUSHQ BP
	MOVQ  $0x7f00766461657270, AX // see marked
	MOVQ  SI, R10
	MOVQ  vectors_size(DX), DX
	MOVQ  Disk_bounce(DI), SI
	MOVQ  Disk_fd(DI), DI
	MOVQ  $17, AX                 // pread64
	SYSCALL
	POPQ  BP
	RET
