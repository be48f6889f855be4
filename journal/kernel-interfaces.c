// Thread CPU time per message of four kernel interfaces on a veth pair whose peer drops at IP input.
// cc -O2 -o interfaces kernel-interfaces.c && sudo unshare --net ./interfaces
#define _GNU_SOURCE
#define NO_SUBMISSION_ARRAY (1 << 16)
#include <arpa/inet.h>
#include <linux/if_packet.h>
#include <linux/if_xdp.h>
#include <linux/io_uring.h>
#include <linux/virtio_net.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { BATCH_SIZE = 12, SEGMENT_BYTES = 930, HEADER_BYTES = 42, VIEWER_COUNT = 1020, RING_SIZE = 256, FRAME_BYTES = 2048 };
#define REQUIRE(condition) do { if (!(condition)) { perror(#condition); exit(1); } } while (0)

static int segment_count, udp_socket, packet_socket, xdp_socket, ring;
static char payloads[BATCH_SIZE][16 * SEGMENT_BYTES], *frames, *ring_memory, *transmit_ring, *completion_ring;
static struct mmsghdr headers[BATCH_SIZE];
static struct iovec vectors[BATCH_SIZE][2];
static struct io_uring_params parameters = {.flags = NO_SUBMISSION_ARRAY};
static struct io_uring_sqe *entries;
static struct xdp_mmap_offsets offsets;

static void prepare_udp(int first_viewer) {
  static struct sockaddr_in addresses[BATCH_SIZE];
  static struct { struct cmsghdr header; unsigned short size; } control = {{CMSG_LEN(2), SOL_UDP, UDP_SEGMENT}, SEGMENT_BYTES};
  for (int index = 0; index < BATCH_SIZE; index++) {
    addresses[index] = (struct sockaddr_in){AF_INET, htons(5000), {htonl(0x0a800000 + first_viewer + index)}};
    vectors[index][0] = (struct iovec){payloads[index], segment_count * SEGMENT_BYTES};
    headers[index].msg_hdr = (struct msghdr){&addresses[index], sizeof *addresses, vectors[index], 1, &control, sizeof control};
  }
}

static void write_headers(unsigned char *frame, int viewer, int payload_bytes) {
  memcpy(frame, "\2\0\0\0\0\7\2\0\0\0\0\1\x08\0\x45\0\0\0\0\0\x40\0\x40\x11\0\0\x0a\0\0\1\x0a\x80\0\0\x27\x10\x13\x88\0\0\0", HEADER_BYTES);
  *(short *)(frame + 16) = htons(28 + payload_bytes);
  *(short *)(frame + 32) = htons(viewer);
  *(short *)(frame + 38) = htons(8 + payload_bytes);
}

static void send_udp(int first_viewer) {
  prepare_udp(first_viewer);
  REQUIRE(sendmmsg(udp_socket, headers, BATCH_SIZE, 0) == BATCH_SIZE);
}

static void send_ring(int first_viewer) {
  unsigned *tail = (unsigned *)(ring_memory + parameters.sq_off.tail);
  prepare_udp(first_viewer);
  for (int index = 0; index < BATCH_SIZE; index++)
    entries[(*tail)++ % RING_SIZE] = (struct io_uring_sqe){.opcode = IORING_OP_SENDMSG, .fd = udp_socket, .addr = (long)&headers[index]};
  REQUIRE(syscall(SYS_io_uring_enter, ring, BATCH_SIZE, BATCH_SIZE, IORING_ENTER_GETEVENTS, 0, 0) == BATCH_SIZE);
  *(unsigned *)(ring_memory + parameters.cq_off.head) += BATCH_SIZE;
}

static void send_packets(int first_viewer) {
  static struct { struct virtio_net_hdr offload; unsigned char frame[HEADER_BYTES]; } prefixes[BATCH_SIZE];
  for (int index = 0; index < BATCH_SIZE; index++) {
    // 5 is VIRTIO_NET_HDR_GSO_UDP_L4.
    prefixes[index].offload = (struct virtio_net_hdr){VIRTIO_NET_HDR_F_NEEDS_CSUM, segment_count > 1 ? 5 : 0, HEADER_BYTES, SEGMENT_BYTES, 34, 6};
    write_headers(prefixes[index].frame, first_viewer + index, segment_count * SEGMENT_BYTES);
    vectors[index][0] = (struct iovec){&prefixes[index], sizeof *prefixes};
    vectors[index][1] = (struct iovec){payloads[index], segment_count * SEGMENT_BYTES};
    headers[index].msg_hdr = (struct msghdr){.msg_iov = vectors[index], .msg_iovlen = 2};
  }
  REQUIRE(sendmmsg(packet_socket, headers, BATCH_SIZE, 0) == BATCH_SIZE);
}

// A forwarder would encrypt into the frames, so their payloads are not copied.
static void send_xdp(int first_viewer) {
  volatile unsigned *producer = (unsigned *)(transmit_ring + offsets.tx.producer), *consumer = (unsigned *)(transmit_ring + offsets.tx.consumer);
  for (int index = 0; index < BATCH_SIZE * segment_count; index++, ++*producer) {
    write_headers((unsigned char *)frames + index * FRAME_BYTES, first_viewer + index / segment_count, SEGMENT_BYTES);
    ((struct xdp_desc *)(transmit_ring + offsets.tx.desc))[*producer % RING_SIZE] = (struct xdp_desc){index * FRAME_BYTES, HEADER_BYTES + SEGMENT_BYTES};
  }
  for (int call_count = 0; *consumer != *producer; call_count++) {
    REQUIRE(call_count < 1000);
    sendto(xdp_socket, 0, 0, MSG_DONTWAIT, 0, 0);
    *(unsigned *)(completion_ring + offsets.cr.consumer) = *(unsigned *)(completion_ring + offsets.cr.producer);
  }
}

static void *map_memory(int descriptor, long offset, long length) {
  void *memory = mmap(0, length, PROT_READ | PROT_WRITE, MAP_SHARED | (descriptor < 0 ? MAP_ANONYMOUS : 0), descriptor, offset);
  REQUIRE(memory != MAP_FAILED);
  return memory;
}

static void open_sockets(void) {
  int one = 1, probe = IP_PMTUDISC_PROBE, ring_size = RING_SIZE, device = if_nametoindex("server");
  udp_socket = socket(AF_INET, SOCK_DGRAM, 0);
  REQUIRE(!setsockopt(udp_socket, SOL_IP, IP_MTU_DISCOVER, &probe, sizeof probe));
  REQUIRE(!bind(udp_socket, (void *)&(struct sockaddr_in){AF_INET, htons(10000), {htonl(0x0a000001)}}, sizeof(struct sockaddr_in)));

  REQUIRE((ring = syscall(SYS_io_uring_setup, RING_SIZE, &parameters)) >= 0);
  ring_memory = map_memory(ring, IORING_OFF_SQ_RING, 4096);
  entries = map_memory(ring, IORING_OFF_SQES, RING_SIZE * sizeof *entries);

  REQUIRE((packet_socket = socket(AF_PACKET, SOCK_RAW, 0)) >= 0);
  REQUIRE(!setsockopt(packet_socket, SOL_PACKET, PACKET_VNET_HDR, &one, sizeof one));
  REQUIRE(!bind(packet_socket, (void *)&(struct sockaddr_ll){.sll_family = AF_PACKET, .sll_ifindex = device}, sizeof(struct sockaddr_ll)));

  REQUIRE((xdp_socket = socket(AF_XDP, SOCK_RAW, 0)) >= 0);
  frames = map_memory(-1, 0, RING_SIZE * FRAME_BYTES);
  struct xdp_umem_reg region = {(long)frames, RING_SIZE * FRAME_BYTES, FRAME_BYTES};
  REQUIRE(!setsockopt(xdp_socket, SOL_XDP, XDP_UMEM_REG, &region, sizeof region));
  for (int option = XDP_TX_RING; option <= XDP_UMEM_COMPLETION_RING; option++)
    REQUIRE(option == XDP_UMEM_REG || !setsockopt(xdp_socket, SOL_XDP, option, &ring_size, sizeof ring_size));
  REQUIRE(!getsockopt(xdp_socket, SOL_XDP, XDP_MMAP_OFFSETS, &offsets, &(socklen_t){sizeof offsets}));
  transmit_ring = map_memory(xdp_socket, XDP_PGOFF_TX_RING, offsets.tx.desc + RING_SIZE * sizeof(struct xdp_desc));
  completion_ring = map_memory(xdp_socket, XDP_UMEM_PGOFF_COMPLETION_RING, offsets.cr.desc + RING_SIZE * 8);
  REQUIRE(!bind(xdp_socket, (void *)&(struct sockaddr_xdp){AF_XDP, XDP_COPY, device}, sizeof(struct sockaddr_xdp)));
}

static double read_cpu_microseconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(void) {
  enum { METHOD_COUNT = 4, ROUND_COUNT = 100 };
  REQUIRE(!system("ip link add server type veth peer client && ip link set server up && ip link set client up && "
                  "ip address add 10.0.0.1/24 dev server && ip neighbour add 10.0.0.2 lladdr 2:0:0:0:0:7 dev server && "
                  "ip route add 10.128.0.0/9 via 10.0.0.2 && sleep 1"));
  open_sockets();
  void (*methods[METHOD_COUNT])(int) = {send_udp, send_ring, send_packets, send_xdp};
  puts("datagrams sendmmsg io_uring AF_PACKET AF_XDP");
  for (segment_count = 1; segment_count <= 16; segment_count *= 2) {
    double totals[METHOD_COUNT] = {0};
    for (int turn = 0; turn < ROUND_COUNT * METHOD_COUNT; turn++) {
      double start = read_cpu_microseconds();
      for (int viewer = 0; viewer < VIEWER_COUNT; viewer += BATCH_SIZE) methods[turn % METHOD_COUNT](viewer);
      totals[turn % METHOD_COUNT] += (read_cpu_microseconds() - start) / VIEWER_COUNT / ROUND_COUNT;
    }
    printf("%9d %8.2f %8.2f %9.2f %6.2f\n", segment_count, totals[0], totals[1], totals[2], totals[3]);
  }
  return system("ip -s link show client");
}
