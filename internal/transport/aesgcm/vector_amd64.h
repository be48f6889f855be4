// No branch and no address below depends on a key or on the text, only on lengths.

#define ROUND_KEY(index) (vectorKey_roundKeys+16*index)(AX)

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// The terms x^127 + x^126 + x^121 of the POLYVAL polynomial.
DATA polynomial<>+0(SB)/8, $0xc200000000000000
DATA polynomial<>+8(SB)/8, $0
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

// Loads the counter block with value 1 for the nonce at BX. It overwrites DX.
#define LOAD_FIRST_COUNTER(block) \
	VMOVD   (BX), block;              \
	VPINSRD $1, 4(BX), block, block;  \
	VPINSRD $2, 8(BX), block, block;  \
	MOVL    $0x01000000, DX;          \
	VPINSRD $3, DX, block, block

#define ENCRYPT_BLOCK(block) \
	VPXOR       ROUND_KEY(0), block, block; \
	VAESENC     ROUND_KEY(1), block, block; \
	VAESENC     ROUND_KEY(2), block, block; \
	VAESENC     ROUND_KEY(3), block, block; \
	VAESENC     ROUND_KEY(4), block, block; \
	VAESENC     ROUND_KEY(5), block, block; \
	VAESENC     ROUND_KEY(6), block, block; \
	VAESENC     ROUND_KEY(7), block, block; \
	VAESENC     ROUND_KEY(8), block, block; \
	VAESENC     ROUND_KEY(9), block, block; \
	VAESENCLAST ROUND_KEY(10), block, block

// Montgomery reduction: high = (low + middle*x^64 + high*x^128) / x^128, in each lane.
// The including file defines XOR_THREE.
#define REDUCE(low, middle, high, polynomial, scratch) \
	VPCLMULQDQ $0x00, polynomial, low, scratch;    \
	VPSHUFD    $0x4e, low, low;                    \
	XOR_THREE(scratch, low, middle);               \
	VPCLMULQDQ $0x00, polynomial, middle, scratch; \
	VPSHUFD    $0x4e, middle, middle;              \
	XOR_THREE(scratch, middle, high)

// X3 = X0 * X4 / x^128, with the polynomial in X14. It overwrites X1, X2 and X5.
#define MULTIPLY_BLOCKS \
	VPCLMULQDQ $0x00, X4, X0, X1; \
	VPCLMULQDQ $0x01, X4, X0, X2; \
	VPCLMULQDQ $0x10, X4, X0, X5; \
	VPCLMULQDQ $0x11, X4, X0, X3; \
	VPXOR      X5, X2, X2;        \
	REDUCE(X1, X2, X3, X14, X5)

// Takes a chunk of R10 bytes from the CX remaining ones, and clears the products in registers 1 to 3. Its n <= 16
// blocks are multiplied by H^n down to H^1, which start at DI. It overwrites DX.
#define START_CHUNK \
	MOVQ    $256, R10;                          \
	CMPQ    CX, R10;                            \
	CMOVQCS CX, R10;                            \
	SUBQ    R10, CX;                            \
	LEAQ    15(R10), DX;                        \
	ANDQ    $-16, DX;                           \
	LEAQ    (vectorKey_hashPowers+256)(AX), DI; \
	SUBQ    DX, DI;                             \
	VPXOR   X1, X1, X1;                         \
	VPXOR   X2, X2, X2;                         \
	VPXOR   X3, X3, X3

// Adds the last block, both lengths of X1 in bits, to the hash in X0. Then it stores that hash, masked with X12, at DI.
#define STORE_TAG \
	VPSLLQ  $3, X1, X1;                         \
	VPXOR   X1, X0, X0;                         \
	VMOVDQU (vectorKey_hashPowers+240)(AX), X4; \
	MULTIPLY_BLOCKS;                            \
	VPSHUFB X13, X3, X3;                        \
	VPXOR   X12, X3, X3;                        \
	VMOVDQU X3, (DI)
