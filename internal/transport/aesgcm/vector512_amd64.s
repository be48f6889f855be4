//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "vector_amd64.h"

#define XOR_THREE(first, second, result) VPTERNLOGD $0x96, first, second, result

// Added to byte-reversed counter blocks. Bytes that are not listed are zero.
DATA firstCounters<>+0(SB)/4, $1
DATA firstCounters<>+16(SB)/4, $2
DATA firstCounters<>+32(SB)/4, $3
DATA firstCounters<>+48(SB)/4, $4
GLOBL firstCounters<>(SB), RODATA|NOPTR, $64

DATA counterStep<>+0(SB)/4, $4
GLOBL counterStep<>(SB), RODATA|NOPTR, $16

// Sets the mask K1 to the first min(count, 64) bytes, for count below 256. It overwrites DX.
#define SET_BYTE_MASK(count) \
	MOVQ  $-1, DX;       \
	BZHIQ count, DX, DX; \
	KMOVQ DX, K1

// Takes the next four counter blocks from Z12 and applies round key 0.
#define START_VECTOR(vector) \
	VPSHUFB Z13, Z12, vector; \
	VPADDD  Z14, Z12, Z12;    \
	VPXORD  Z16, vector, vector

#define ROUND_1(instruction, roundKey) instruction roundKey, Z0, Z0

#define ROUND_4(instruction, roundKey) \
	instruction roundKey, Z0, Z0; \
	instruction roundKey, Z1, Z1; \
	instruction roundKey, Z2, Z2; \
	instruction roundKey, Z3, Z3

#define ALL_ROUNDS(round) \
	round(VAESENC, Z17); \
	round(VAESENC, Z18); \
	round(VAESENC, Z19); \
	round(VAESENC, Z20); \
	round(VAESENC, Z21); \
	round(VAESENC, Z22); \
	round(VAESENC, Z23); \
	round(VAESENC, Z24); \
	round(VAESENC, Z25); \
	round(VAESENCLAST, Z26)

#define XOR_TEXT(offset, vector) \
	VPXORD    offset(SI), vector, vector; \
	VMOVDQU64 vector, offset(SI)

// func applyKeystream512(key *vectorKey, nonce *[12]byte, text []byte)
TEXT ·applyKeystream512(SB), NOSPLIT, $0-40
	MOVQ key+0(FP), AX
	MOVQ nonce+8(FP), BX
	MOVQ text_base+16(FP), SI
	MOVQ text_len+24(FP), CX

	VBROADCASTI32X4 ROUND_KEY(0), Z16
	VBROADCASTI32X4 ROUND_KEY(1), Z17
	VBROADCASTI32X4 ROUND_KEY(2), Z18
	VBROADCASTI32X4 ROUND_KEY(3), Z19
	VBROADCASTI32X4 ROUND_KEY(4), Z20
	VBROADCASTI32X4 ROUND_KEY(5), Z21
	VBROADCASTI32X4 ROUND_KEY(6), Z22
	VBROADCASTI32X4 ROUND_KEY(7), Z23
	VBROADCASTI32X4 ROUND_KEY(8), Z24
	VBROADCASTI32X4 ROUND_KEY(9), Z25
	VBROADCASTI32X4 ROUND_KEY(10), Z26
	VBROADCASTI32X4 byteReversal<>(SB), Z13
	VBROADCASTI32X4 counterStep<>(SB), Z14
	LOAD_FIRST_COUNTER(X12)
	VPSHUFB         X13, X12, X12
	VSHUFI64X2      $0, Z12, Z12, Z12
	VPADDD          firstCounters<>(SB), Z12, Z12

fourVectors:
	CMPQ CX, $256
	JB   oneVector
	START_VECTOR(Z0)
	START_VECTOR(Z1)
	START_VECTOR(Z2)
	START_VECTOR(Z3)
	ALL_ROUNDS(ROUND_4)
	XOR_TEXT(0, Z0)
	XOR_TEXT(64, Z1)
	XOR_TEXT(128, Z2)
	XOR_TEXT(192, Z3)
	ADDQ $256, SI
	SUBQ $256, CX
	JMP  fourVectors

oneVector:
	TESTQ      CX, CX
	JLE        done
	START_VECTOR(Z0)
	ALL_ROUNDS(ROUND_1)
	SET_BYTE_MASK(CX)
	VMOVDQU8.Z (SI), K1, Z1
	VPXORD     Z1, Z0, Z0
	VMOVDQU8   Z0, K1, (SI)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JMP        oneVector

done:
	VZEROUPPER
	RET

// Adds the product of the four blocks in Z4 and the four powers at DI to Z1 (low), Z2 (middle) and Z3 (high).
// The hash so far, in Z0, is added to the first block of a chunk.
#define ACCUMULATE_VECTOR \
	VPSHUFB    Z13, Z4, Z4;       \
	VPXORD     Z0, Z4, Z4;        \
	VPXOR      X0, X0, X0;        \
	VMOVDQU64  (DI), Z5;          \
	VPCLMULQDQ $0x00, Z5, Z4, Z6; \
	VPCLMULQDQ $0x01, Z5, Z4, Z7; \
	VPCLMULQDQ $0x10, Z5, Z4, Z8; \
	VPCLMULQDQ $0x11, Z5, Z4, Z9; \
	VPXORD     Z6, Z1, Z1;        \
	VPTERNLOGD $0x96, Z7, Z8, Z2; \
	VPXORD     Z9, Z3, Z3;        \
	ADDQ       $64, SI;           \
	ADDQ       $64, DI

// func computeTag512(key *vectorKey, nonce *[12]byte, associatedData, ciphertext []byte, tag *[16]byte)
TEXT ·computeTag512(SB), NOSPLIT, $0-72
	MOVQ key+0(FP), AX
	MOVQ nonce+8(FP), BX
	MOVQ associatedData_base+16(FP), SI
	MOVQ associatedData_len+24(FP), CX
	MOVQ ciphertext_base+40(FP), R8
	MOVQ ciphertext_len+48(FP), R9

	LOAD_FIRST_COUNTER(X12)
	ENCRYPT_BLOCK(X12)
	VBROADCASTI32X4 byteReversal<>(SB), Z13
	VBROADCASTI32X4 polynomial<>(SB), Z14
	VPXOR           X0, X0, X0

	// SI and CX are the rest of the current input. R8 and R9 are the next input.
chunk:
	TESTQ CX, CX
	JZ    nextInput
	START_CHUNK

fullVector:
	CMPQ      R10, $64
	JB        partialVector
	VMOVDQU64 (SI), Z4
	ACCUMULATE_VECTOR
	SUBQ      $64, R10
	JMP       fullVector

partialVector:
	TESTQ      R10, R10
	JZ         reduceChunk
	SET_BYTE_MASK(R10)
	VMOVDQU8.Z (SI), K1, Z4
	ACCUMULATE_VECTOR

reduceChunk:
	REDUCE(Z1, Z2, Z3, Z14, Z5)
	VEXTRACTI32X4 $1, Z3, X0
	VEXTRACTI32X4 $2, Z3, X1
	VEXTRACTI32X4 $3, Z3, X2
	VPXOR         X3, X0, X0
	VPTERNLOGD    $0x96, X1, X2, X0
	JMP           chunk

nextInput:
	MOVQ  R8, SI
	MOVQ  R9, CX
	XORQ  R9, R9
	TESTQ CX, CX
	JNZ   chunk

	VMOVQ   ciphertext_len+48(FP), X1
	VPINSRQ $1, associatedData_len+24(FP), X1, X1
	MOVQ    tag+64(FP), DI
	STORE_TAG
	VZEROUPPER
	RET
