package providergroup

import (
	"bufio"
	"fmt"
	"hash/fnv"
	"io"
	"net/netip"
	"slices"
	"strings"
)

// An address that no network of the table contains is grouped by this many leading bits.
const (
	defaultIPv4PrefixBits = 16
	defaultIPv6PrefixBits = 32
)

// Key identifies a group. Nodes with the same table compute the same key for an address.
type Key uint64

// Networks maps client addresses to groups by longest prefix match. It is immutable. The zero value
// is an empty table.
type Networks struct {
	keys map[netip.Prefix]Key
	// prefixLengths holds the distinct lengths of the prefixes in keys, longest first.
	prefixLengths []int
}

// ParseNetworks reads a table with one "CIDR NAME" pair per line. Prefixes with the same name, such
// as an autonomous system number, form one group. Text after # is a comment.
func ParseNetworks(reader io.Reader) (*Networks, error) {
	networks := &Networks{keys: map[netip.Prefix]Key{}}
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
	bits := defaultIPv6PrefixBits
	if address.Is4() {
		bits = defaultIPv4PrefixBits
	}
	return hashName(netip.PrefixFrom(address, bits).Masked().String())
}

func hashName(name string) Key {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // A hash never fails.
	return Key(hash.Sum64())
}
