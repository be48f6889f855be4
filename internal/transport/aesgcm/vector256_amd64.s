//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

// This file uses no AVX-512 instruction.

#define XOR_THREE(first, second, result) \
	VPXOR second, result, result; \
	VPXOR first, result, result

// Added to byte-reversed counter blocks. Bytes that are not listed are zero.
DATA firstCounters<>+0(SB)/4, $1
DATA firstCounters<>+16(SB)/4, $2
GLOBL firstCounters<>(SB), RODATA|NOPTR, $32

DATA counterStep<>+0(SB)/4, $2
GLOBL counterStep<>(SB), RODATA|NOPTR, $16

// The 16 bytes at offset 16-n are the shuffle that moves the last n bytes of a block to its start, and clears the others.
DATA shiftMasks<>+0(SB)/8, $0x0706050403020100
DATA shiftMasks<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA shiftMasks<>+16(SB)/8, $0x8080808080808080
DATA shiftMasks<>+24(SB)/8, $0x8080808080808080
GLOBL shiftMasks<>(SB), RODATA|NOPTR, $32

// Loads the shuffle for byteCount, from 0 to 16. It overwrites DX.
#define LOAD_SHIFT_MASK(byteCount, mask) \
	LEAQ    shiftMasks<>+16(SB), DX; \
	SUBQ    byteCount, DX;           \
	VMOVDQU (DX), mask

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

#define LAST_ROUND(offset, vector) VAESENCLAST Y10, vector, vector

#define XOR_TEXT(offset, vector) \
	VPXOR   offset(SI), vector, vector; \
	VMOVDQU vector, offset(SI)

#define FOR_1_VECTOR(step) step(0, Y0)

#define FOR_3_VECTORS(step) step(0, Y0); step(32, Y1); step(64, Y2)

#define FOR_8_VECTORS(step) FOR_3_VECTORS(step); step(96, Y3); step(128, Y4); step(160, Y5); step(192, Y6); step(224, Y7)

#define COMPUTE_KEYSTREAM(forVectors) \
	forVectors(START_VECTOR);                                   \
	VBROADCASTI128 ROUND_KEY(1), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(2), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(3), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(4), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(5), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(6), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(7), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(8), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(9), Y10; forVectors(MIDDLE_ROUND); \
	VBROADCASTI128 ROUND_KEY(10), Y10; forVectors(LAST_ROUND)

// Encrypts byteCount bytes at SI, and advances SI and CX.
#define ENCRYPT_VECTORS(forVectors, byteCount) \
	COMPUTE_KEYSTREAM(forVectors); \
	forVectors(XOR_TEXT);          \
	ADDQ $byteCount, SI;           \
	SUBQ $byteCount, CX

// func applyKeystream256(key *vectorKey, nonce *[12]byte, text []byte)
TEXT ·applyKeystream256(SB), NOSPLIT, $0-40
	MOVQ key+0(FP), AX
	MOVQ nonce+8(FP), BX
	MOVQ text_base+16(FP), SI
	MOVQ text_len+24(FP), CX

	VBROADCASTI128 ROUND_KEY(0), Y11
	VBROADCASTI128 byteReversal<>(SB), Y13
	VBROADCASTI128 counterStep<>(SB), Y14
	LOAD_FIRST_COUNTER(X12)
	VPSHUFB        X13, X12, X12
	VINSERTI128    $1, X12, Y12, Y12
	VPADDD         firstCounters<>(SB), Y12, Y12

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
	COMPUTE_KEYSTREAM(FOR_1_VECTOR)
	CMPQ CX, $32
	JB   wholeBlock
	XOR_TEXT(0, Y0)
	ADDQ $32, SI
	SUBQ $32, CX
	JMP  oneVector

wholeBlock:
	CMPQ         CX, $16
	JB           partialBlock
	VPXOR        (SI), X0, X1
	VMOVDQU      X1, (SI)
	VEXTRACTI128 $1, Y0, X0
	ADDQ         $16, SI
	SUBQ         $16, CX

	// The rest of this block belongs to the tag, and keeps its value.
partialBlock:
	LOAD_SHIFT_MASK(CX, X1)
	VMOVDQU   (SI), X2
	VPXOR     X2, X0, X0
	VPBLENDVB X1, X2, X0, X0
	VMOVDQU   X0, (SI)
	VZEROUPPER
	RET

// Adds the product of the two blocks in Y4 and the two powers at DI to Y1 (low), Y2 (middle) and Y3 (high).
// The hash so far, in Y0, is added to the first block of a chunk.
#define ACCUMULATE_VECTOR \
	VPSHUFB    Y13, Y4, Y4;       \
	VPXOR      Y0, Y4, Y4;        \
	VPXOR      X0, X0, X0;        \
	VMOVDQU    (DI), Y5;          \
	VPCLMULQDQ $0x01, Y5, Y4, Y6; \
	VPCLMULQDQ $0x10, Y5, Y4, Y7; \
	XOR_THREE(Y6, Y7, Y2);        \
	ACCUMULATE_OUTER(Y5, Y4);     \
	ADDQ       $32, SI;           \
	ADDQ       $32, DI

// Adds the products of the low words to Y1, and those of the high words to Y3.
#define ACCUMULATE_OUTER(powers, blocks) \
	VPCLMULQDQ $0x00, powers, blocks, Y6; \
	VPCLMULQDQ $0x11, powers, blocks, Y7; \
	VPXOR      Y6, Y1, Y1;                \
	VPXOR      Y7, Y3, Y3

// Sets the words of each lane of sums to the XOR of both words of first, and of both words of second.
#define SUM_WORDS(first, second, sums) \
	VPUNPCKLQDQ second, first, Y6; \
	VPUNPCKHQDQ second, first, Y7; \
	VPXOR       Y6, Y7, sums

#define SUM_POWERS(offset, sums) \
	VMOVDQU (vectorKey_hashPowers+offset)(AX), Y4;    \
	VMOVDQU (vectorKey_hashPowers+offset+32)(AX), Y5; \
	SUM_WORDS(Y4, Y5, sums)

#define LOAD_PAIR(offset) \
	VMOVDQU offset(SI), Y4;      \
	VMOVDQU (offset+32)(SI), Y5; \
	VPSHUFB Y13, Y4, Y4;         \
	VPSHUFB Y13, Y5, Y5

// Multiplies the blocks in Y4 and Y5, which are at offset in a full chunk, by Karatsuba's method. Y2 gets the sum of all three terms.
#define ACCUMULATE_PAIR(offset, powerSums) \
	VMOVDQU    (vectorKey_hashPowers+offset)(AX), Y15;    \
	ACCUMULATE_OUTER(Y15, Y4);                            \
	VMOVDQU    (vectorKey_hashPowers+offset+32)(AX), Y15; \
	ACCUMULATE_OUTER(Y15, Y5);                            \
	SUM_WORDS(Y4, Y5, Y4);                                \
	VPCLMULQDQ $0x00, powerSums, Y4, Y6;                  \
	VPCLMULQDQ $0x11, powerSums, Y4, Y7;                  \
	XOR_THREE(Y6, Y7, Y2)

// func computeTag256(key *vectorKey, nonce *[12]byte, associatedData, ciphertext []byte, tag *[16]byte)
TEXT ·computeTag256(SB), NOSPLIT, $0-72
	MOVQ key+0(FP), AX
	MOVQ nonce+8(FP), BX
	MOVQ associatedData_base+16(FP), SI
	MOVQ associatedData_len+24(FP), CX
	MOVQ ciphertext_base+40(FP), R8
	MOVQ ciphertext_len+48(FP), R9
	MOVQ CX, R11

	LOAD_FIRST_COUNTER(X12)
	ENCRYPT_BLOCK(X12)
	VBROADCASTI128 byteReversal<>(SB), Y13
	VBROADCASTI128 polynomial<>(SB), Y14
	VPXOR          X0, X0, X0
	SUM_POWERS(0, Y8)
	SUM_POWERS(64, Y9)
	SUM_POWERS(128, Y10)
	SUM_POWERS(192, Y11)

	// SI and CX are the rest of the current input, whose length is R11. R8 and R9 are the next input.
chunk:
	TESTQ CX, CX
	JZ    nextInput
	START_CHUNK
	CMPQ  R10, $256
	JB    fullVector
	LOAD_PAIR(0)
	VPXOR Y0, Y4, Y4
	ACCUMULATE_PAIR(0, Y8)
	LOAD_PAIR(64)
	ACCUMULATE_PAIR(64, Y9)
	LOAD_PAIR(128)
	ACCUMULATE_PAIR(128, Y10)
	LOAD_PAIR(192)
	ACCUMULATE_PAIR(192, Y11)
	XOR_THREE(Y1, Y3, Y2)
	ADDQ  $256, SI
	JMP   reduceChunk

fullVector:
	CMPQ    R10, $32
	JB      partialVector
	VMOVDQU (SI), Y4
	ACCUMULATE_VECTOR
	SUBQ    $32, R10
	JMP     fullVector

	// X4 gets the input's last block, of BX bytes. No byte outside the input is read.
partialVector:
	TESTQ   R10, R10
	JZ      reduceChunk
	LEAQ    -1(R10), BX
	ANDQ    $15, BX
	INCQ    BX
	VPXOR   X4, X4, X4
	CMPQ    R11, $16
	JB      shortInput
	LOAD_SHIFT_MASK(BX, X5)
	VMOVDQU -16(SI)(R10*1), X4
	VPSHUFB X5, X4, X4
	CMPQ    R10, $16
	JBE     lastVector

	VMOVDQU     (SI), X5
	VINSERTI128 $1, X4, Y5, Y4
	JMP         lastVector

shortInput:
	VPSLLDQ $1, X4, X4
	VPINSRB $0, -1(SI)(BX*1), X4, X4
	DECQ    BX
	JNZ     shortInput

lastVector:
	ACCUMULATE_VECTOR

reduceChunk:
	REDUCE(Y1, Y2, Y3, Y14, Y5)
	VEXTRACTI128 $1, Y3, X0
	VPXOR        X3, X0, X0
	JMP          chunk

nextInput:
	MOVQ  R8, SI
	MOVQ  R9, CX
	MOVQ  R9, R11
	XORQ  R9, R9
	TESTQ CX, CX
	JNZ   chunk

	VMOVQ   ciphertext_len+48(FP), X1
	VPINSRQ $1, associatedData_len+24(FP), X1, X1
	MOVQ    tag+64(FP), DI
	STORE_TAG
	VZEROUPPER
	RET
