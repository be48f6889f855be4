package providergroup

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"net/netip"
	"slices"
	"strings"
)

// An address that no network of the table contains is grouped by this many leading bits.
const (
	defaultIPv4PrefixBits = 16
	defaultIPv6PrefixBits = 32
)

// The key of such a group is a tag and the prefix's bits. That of a named group is a hash.
const (
	ipv4KeyTag Key = 4 << 32
	ipv6KeyTag Key = 6 << 32
)

// Key identifies a group. Nodes with the same table compute the same key for an address.
type Key uint64

// Networks maps client addresses to groups by longest prefix match. It is immutable. The zero value
// is an empty table.
type Networks struct {
	keys  map[netip.Prefix]Key
	names map[Key]string
	// prefixLengths holds the distinct lengths of the prefixes in keys, longest first.
	prefixLengths []int
}

// ParseNetworks reads a table with one "CIDR NAME" pair per line. Prefixes with the same name, such
// as an autonomous system number, form one group. Text after # is a comment.
func ParseNetworks(reader io.Reader) (*Networks, error) {
	networks := &Networks{keys: map[netip.Prefix]Key{}, names: map[Key]string{}}
	scanner := bufio.NewScanner(reader)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line, _, _ := strings.Cut(scanner.Text(), "#")
		if err := networks.addLine(strings.Fields(line)); err != nil {
			return nil, fmt.Errorf("network table line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("read network table: %w", err)
	}
	slices.Sort(networks.prefixLengths)
	slices.Reverse(networks.prefixLengths)
	return networks, nil
}

func (n *Networks) addLine(fields []string) error {
	if len(fields) == 0 {
		return nil
	}
	if len(fields) != 2 {
		return fmt.Errorf("expected a CIDR prefix and a name, got %d fields", len(fields))
	}
	prefix, err := netip.ParsePrefix(fields[0])
	if err != nil {
		return err
	}
	prefix = prefix.Masked()
	if _, exists := n.keys[prefix]; exists {
		return fmt.Errorf("prefix %s is listed twice", prefix)
	}
	n.keys[prefix] = hashName(fields[1])
	n.names[n.keys[prefix]] = fields[1]
	if !slices.Contains(n.prefixLengths, prefix.Bits()) {
		n.prefixLengths = append(n.prefixLengths, prefix.Bits())
	}
	return nil
}

// FindKey returns the group of a client address.
func (n *Networks) FindKey(address netip.Addr) Key {
	address = address.Unmap()
	for _, bits := range n.prefixLengths {
		if prefix, err := address.Prefix(bits); err == nil {
			if key, exists := n.keys[prefix]; exists {
				return key
			}
		}
	}
	bytes := address.As16()
	if address.Is4() {
		return ipv4KeyTag | Key(binary.BigEndian.Uint16(bytes[12:]))
	}
	return ipv6KeyTag | Key(binary.BigEndian.Uint32(bytes[:]))
}

// DescribeKey returns a group's name from the table, or its address prefix.
func (n *Networks) DescribeKey(key Key) string {
	if name, exists := n.names[key]; exists {
		return name
	}
	var bytes [16]byte
	switch key &^ math.MaxUint32 {
	case ipv4KeyTag:
		binary.BigEndian.PutUint16(bytes[:], uint16(key))
		return netip.PrefixFrom(netip.AddrFrom4([4]byte(bytes[:4])), defaultIPv4PrefixBits).String()
	case ipv6KeyTag:
		binary.BigEndian.PutUint32(bytes[:], uint32(key))
		return netip.PrefixFrom(netip.AddrFrom16(bytes), defaultIPv6PrefixBits).String()
	default:
		return fmt.Sprintf("group %016x", uint64(key))
	}
}

func hashName(name string) Key {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // A hash never fails.
	return Key(hash.Sum64())
}
