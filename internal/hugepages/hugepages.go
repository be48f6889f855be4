// Package hugepages backs the Go heap with transparent huge pages.
//
// The runtime never asks for them, so a kernel whose policy is "madvise" maps the heap in 4 KB
// pages. A loop that visits thousands of sessions then misses the TLB on most accesses, which is
// especially slow under the nested page tables of a virtual machine.
package hugepages
