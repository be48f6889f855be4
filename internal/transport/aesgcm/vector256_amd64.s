//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// This file uses no AVX-512 instruction.

#define XOR_THREE(first, second, result) \
	VPXOR second, result, result; \
	VPXOR first, result, result

// Added to byte-reversed counter blocks. Bytes that are not listed are zero.
DATA laneCounters<>+16(SB)/4, $1
GLOBL laneCounters<>(SB), RODATA|NOPTR, $32

DATA counterStep<>+0(SB)/4, $2
GLOBL counterStep<>(SB), RODATA|NOPTR, $16

// func readExtendedFeatures() uint32
TEXT ·readExtendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL CX, ret+0(FP)
	RET

// Derives the round key with index from the previous one in X0.
#define EXPAND_ROUND(index, roundConstant) \
	VAESKEYGENASSIST $roundConstant, X0, X1; \
	VPSHUFD          $0xff, X1, X1;          \
	VPSLLDQ          $4, X0, X2;             \
	VPXOR            X2, X0, X0;             \
	VPSLLDQ          $8, X0, X2;             \
	XOR_THREE(X1, X2, X0);                   \
	VMOVDQU          X0, ROUND_KEY(index)

// func expandKey(expanded *vectorKey, key *[16]byte, hashKey *[16]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-24
	MOVQ    expanded+0(FP), AX
	MOVQ    key+8(FP), BX
	MOVQ    hashKey+16(FP), CX
	VMOVDQU (BX), X0
	VMOVDQU X0, ROUND_KEY(0)
	EXPAND_ROUND(1, 0x01)
	EXPAND_ROUND(2, 0x02)
	EXPAND_ROUND(3, 0x04)
	EXPAND_ROUND(4, 0x08)
	EXPAND_ROUND(5, 0x10)
	EXPAND_ROUND(6, 0x20)
	EXPAND_ROUND(7, 0x40)
	EXPAND_ROUND(8, 0x80)
	EXPAND_ROUND(9, 0x1b)
	EXPAND_ROUND(10, 0x36)
	VPXOR   X0, X0, X0
	ENCRYPT_BLOCK(X0)
	VMOVDQU X0, (CX)
	RET

// func multiplyElements(product, first, second *fieldElement)
TEXT ·multiplyElements(SB), NOSPLIT, $0-24
	MOVQ    product+0(FP), AX
	MOVQ    first+8(FP), BX
	MOVQ    second+16(FP), CX
	VMOVDQU (BX), X0
	VMOVDQU (CX), X4
	VMOVDQU polynomial<>(SB), X14
	MULTIPLY_BLOCKS
	VMOVDQU X3, (AX)
	RET

// Takes the next two counter blocks from Y12 and applies round key 0.
#define START_VECTOR(offset, vector) \
	VPSHUFB Y13, Y12, vector; \
	VPADDD  Y14, Y12, Y12;    \
	VPXOR   Y11, vector, vector

#define MIDDLE_ROUND(offset, vector) VAESENC Y10, vector, vector

#define FINISH_VECTOR(offset, vector) \
	VAESENCLAST Y10, vector, vector;        \
	VPXOR       offset(SI), vector, vector; \
	VMOVDQU     vector, offset(SI)

#define FOR_1_VECTOR(step) step(0, Y0)

#define FOR_3_VECTORS(step) step(0, Y0); step(32, Y1); step(64, Y2)

#define FOR_8_VECTORS(step) FOR_3_VECTORS(step); step(96, Y3); step(128, Y4); step(160, Y5); step(192, Y6); step(224, Y7)

// Encrypts byteCount bytes at SI, and advances SI and CX.
#define ENCRYPT_VECTORS(forVectors, byteCount) \
	forVectors(START_VECTOR);                                     \
	VBROADCASTI128 ROUND_KEY(1), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(2), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(3), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(4), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(5), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(6), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(7), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(8), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(9), Y10; forVectors(MIDDLE_ROUND);   \
	VBROADCASTI128 ROUND_KEY(10), Y10; forVectors(FINISH_VECTOR); \
	ADDQ           $byteCount, SI;                                \
	SUBQ           $byteCount, CX

// func encryptVectors256(key *vectorKey, nonce *[12]byte, text []byte, firstCounter uint32)
TEXT ·encryptVectors256(SB), NOSPLIT, $0-44
	MOVQ key+0(FP), AX
	MOVQ nonce+8(FP), BX
	MOVQ text_base+16(FP), SI
	MOVQ text_len+24(FP), CX

	VBROADCASTI128 ROUND_KEY(0), Y11
	VBROADCASTI128 byteReversal<>(SB), Y13
	VBROADCASTI128 counterStep<>(SB), Y14
	LOAD_FIRST_COUNTER(X12)
	VPSHUFB        X13, X12, X12
	MOVL           firstCounter+40(FP), DX
	VPINSRD        $0, DX, X12, X12
	VINSERTI128    $1, X12, Y12, Y12
	VPADDD         laneCounters<>(SB), Y12, Y12

eightVectors:
	CMPQ CX, $256
	JB   threeVectors
	ENCRYPT_VECTORS(FOR_8_VECTORS, 256)
	JMP  eightVectors

threeVectors:
	CMPQ CX, $96
	JB   oneVector
	ENCRYPT_VECTORS(FOR_3_VECTORS, 96)
	JMP  threeVectors

oneVector:
	CMPQ CX, $32
	JB   done
	ENCRYPT_VECTORS(FOR_1_VECTOR, 32)
	JMP  oneVector

done:
	VZEROUPPER
	RET

// Adds the product of the two blocks in Y4 and the two powers at DI to Y1 (low), Y2 (middle) and Y3 (high).
// The hash so far, in Y0, is added to the first block of a chunk.
#define ACCUMULATE_VECTOR \
	VPSHUFB    Y13, Y4, Y4;       \
	VPXOR      Y0, Y4, Y4;        \
	VPXOR      X0, X0, X0;        \
	VMOVDQU    (DI), Y5;          \
	VPCLMULQDQ $0x00, Y5, Y4, Y6; \
	VPCLMULQDQ $0x01, Y5, Y4, Y7; \
	VPCLMULQDQ $0x10, Y5, Y4, Y8; \
	VPCLMULQDQ $0x11, Y5, Y4, Y9; \
	VPXOR      Y6, Y1, Y1;        \
	XOR_THREE(Y7, Y8, Y2);        \
	VPXOR      Y9, Y3, Y3;        \
	ADDQ       $32, SI;           \
	ADDQ       $32, DI

// func hashBlocks256(key *vectorKey, hash *[16]byte, blocks []byte)
TEXT ·hashBlocks256(SB), NOSPLIT, $0-40
	MOVQ key+0(FP), AX
	MOVQ hash+8(FP), BX
	MOVQ blocks_base+16(FP), SI
	MOVQ blocks_len+24(FP), CX
	ANDQ $-16, CX

	VBROADCASTI128 byteReversal<>(SB), Y13
	VBROADCASTI128 polynomial<>(SB), Y14
	VMOVDQU        (BX), X0
	VPSHUFB        X13, X0, X0

chunk:
	TESTQ CX, CX
	JZ    done
	START_CHUNK

fullVector:
	CMPQ    R10, $32
	JB      halfVector
	VMOVDQU (SI), Y4
	ACCUMULATE_VECTOR
	SUBQ    $32, R10
	JMP     fullVector

halfVector:
	TESTQ   R10, R10
	JZ      reduceChunk
	VMOVDQU (SI), X4
	ACCUMULATE_VECTOR

reduceChunk:
	REDUCE(Y1, Y2, Y3, Y14, Y5)
	VEXTRACTI128 $1, Y3, X0
	VPXOR        X3, X0, X0
	JMP          chunk

done:
	VPSHUFB X13, X0, X0
	VMOVDQU X0, (BX)
	VZEROUPPER
	RET
