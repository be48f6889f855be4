package config

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// resolveTimeout bounds the delay of a node's start by a DNS server that does not answer.
const resolveTimeout = 5 * time.Second

// namedAddressPattern requires a letter at the start of the last label, so that a mistyped IP address is no DNS name.
var namedAddressPattern = regexp.MustCompile(`^(?:[\w-]+\.)*[A-Za-z][\w-]*\.?:(\d+)$`)

// normalizeAddress returns the canonical form of a host:port, or "" unless it has a specific host and port.
func normalizeAddress(address string) string {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Port() != 0 && !parsed.Addr().IsUnspecified() {
		return parsed.String()
	}
	if match := namedAddressPattern.FindStringSubmatch(address); match != nil {
		if port, err := strconv.ParseUint(match[1], 10, 16); err == nil && port != 0 {
			return strings.ToLower(address)
		}
	}
	return ""
}

// ParseAddress returns the ip:port of a controller. The result is invalid if its DNS name did not resolve.
func ParseAddress(address string) netip.AddrPort {
	parsed, _ := netip.ParseAddrPort(address)
	return parsed
}

func (t *Topology) listAddresses() (addresses []*string) {
	for _, group := range t.ListStoreGroups() {
		for index := range *group {
			member := &(*group)[index]
			addresses = append(addresses, &member.Address, &member.StoreClientAddress, &member.StorePeerAddress)
		}
	}
	for _, zone := range t.Zones {
		for index := range zone.Controllers {
			addresses = append(addresses, &zone.Controllers[index].Address)
		}
	}
	return addresses
}

// LookUpFunc is net.Resolver.LookupNetIP.
type LookUpFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// Resolve returns a copy of t after another lookup of the DNS names that have not resolved.
func (t *Topology) Resolve(lookUp LookUpFunc) *Topology {
	resolved := t.Clone()
	resolved.resolveHosts(lookUp)
	return resolved
}

// resolveHosts replaces each DNS name by its lowest IP address. The store holds only IP addresses: a changed DNS record
// would otherwise let two processes cast one controller's vote. A name that does not resolve remains, so that the
// deleted record of one controller prevents no other node's start.
func (t *Topology) resolveHosts(lookUp LookUpFunc) {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	var lookups sync.WaitGroup
	names := map[*string]string{}
	for _, address := range t.listAddresses() {
		if ParseAddress(*address).IsValid() {
			continue
		}
		names[address] = *address
		lookups.Go(func() {
			host, port, _ := net.SplitHostPort(*address) // Validate has accepted it.
			if results, _ := lookUp(ctx, "ip", host); len(results) > 0 {
				for index := range results {
					results[index] = results[index].Unmap()
				}
				*address = net.JoinHostPort(slices.MinFunc(results, netip.Addr.Compare).String(), port)
			}
		})
	}
	lookups.Wait()
	// Debian's /etc/hosts maps a host's own name to 127.0.1.1, at which no other host reaches it.
	hasOtherHosts := slices.ContainsFunc(t.listAddresses(), func(address *string) bool { return ParseAddress(*address).Addr().IsGlobalUnicast() })
	for address, name := range names {
		if hasOtherHosts && ParseAddress(*address).Addr().IsLoopback() {
			*address = name
		}
	}
}

// CheckResolved returns an error for the first address whose DNS name did not resolve.
func (t *Topology) CheckResolved() error {
	for _, address := range t.listAddresses() {
		if !ParseAddress(*address).IsValid() {
			return fmt.Errorf("the DNS name in the controller address %q does not resolve, or only to a loopback address", *address)
		}
	}
	return nil
}
