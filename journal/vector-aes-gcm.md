# AES-GCM with VAES

## Problem

Every forwarded packet is encrypted once per viewer. With segmentation offload a packet costs about 2,000 ns in the kernel, and the standard library's AES-GCM added about 450 ns, because its assembly handles one block per instruction.

## Options

`go test -run xx -bench Seal ./internal/transport/aesgcm`: 32 bytes of associated data, 5,000 keys in random order, six packets per key. One core of a 32-vCPU AMD EPYC (family 26) VM shared with other work; two runs each, in ns per packet.

| Implementation | 80 bytes | 630 bytes | 975 bytes |
|---|---|---|---|
| `crypto/cipher` | 150, 171 | 429, 424 | 505, 483 |
| VAES and VPCLMULQDQ on 512-bit vectors, 16 hash powers | 56, 57 | 114, 147 | 148, 162 |

The gain by itself is about 300 ns per video packet. The key's tables (432 bytes) are inside the SRTP context instead of behind an interface pointer.

Considered and not built:

- One pass that interleaves AES and GHASH. The packet is in the L1 cache after the first pass, and the remaining 150 ns are 6% of a packet's cost.
- 80 hash powers, for one reduction per packet instead of five. It adds 16 cache lines per viewer, which are cold at every picture.

## Without AVX-512

AMD family 25, model 1 has VAES on 256-bit vectors only. That code has no byte masks, so Go handles the partial blocks. One run of the same benchmark on the family 26 machine, in ns per packet:

| Implementation | 80 bytes | 630 bytes | 975 bytes |
|---|---|---|---|
| `crypto/cipher` | 235 | 374 | 641 |
| 256-bit vectors | 113 | 149 | 213 |
| 512-bit vectors | 74 | 159 | 139 |

`golang.org/x/sys/cpu` reports VAES only together with AVX-512, so the package reads CPUID itself. The code ran in the family 25 capacity runs of `forwarder-cpu.md`; its gain there was not measured alone.

The partial blocks later moved into the assembly, which needs two calls instead of seven, and full chunks got Karatsuba's three multiplications instead of four. In 30 alternating runs on the busy family 26 machine, the means fell from 158, 288 and 359 ns to 127, 233 and 294 ns.

## Choice

The widest vector code that the CPU can run, else the standard library. The test compares each with `crypto/cipher` at every text and header length up to 1,600 bytes, and checks that no byte beyond the tag is written.
