package config

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/pion/stun/v3"
)

// TURN lists the relays for clients that reach no forwarder directly.
type TURN struct {
	Servers []TURNServer `yaml:"servers,omitempty"`
	// SecretFile holds the secret of the credentials, which is coturn's static-auth-secret. By default it derives from the cluster key.
	SecretFile string `yaml:"secret_file,omitempty"`
}

// TURNServer is one relay.
type TURNServer struct {
	// Name is the --name of a galemeet turn process. It is empty for an external server.
	Name string `yaml:"name,omitempty"`
	// Zone, if set, makes the meetings of that zone prefer the server.
	Zone string `yaml:"zone,omitempty"`
	// URL is turns:HOST:PORT. On a loopback host it may be turn:HOST:PORT?transport=tcp.
	URL string `yaml:"url"`
}

// AddTURNServers adds a galemeet turn server on port 443 for each host of "ZONE=HOST[,HOST...]", and returns the hosts.
func (c *Cluster) AddTURNServers(specification string) (hosts []string, err error) {
	zone, hostList, hasZone := strings.Cut(specification, "=")
	if zone = strings.TrimSpace(zone); !hasZone || c.FindZone(zone) == nil {
		return nil, fmt.Errorf("TURN servers %q: expected ZONE=HOST[,HOST], with the name of one of the cluster's zones", specification)
	}
	for text := range strings.SplitSeq(hostList, ",") {
		host, name := strings.TrimSpace(text), fmt.Sprintf("turn-%d", len(c.TURN.Servers)+1)
		hosts, c.TURN.Servers = append(hosts, host), append(c.TURN.Servers, TURNServer{Name: name, Zone: zone, URL: "turns:" + formatAddress(host, 443)})
	}
	return hosts, c.Validate()
}

// FindServer returns the server with the name, or nil.
func (t TURN) FindServer(name string) *TURNServer {
	if index := slices.IndexFunc(t.Servers, func(server TURNServer) bool { return server.Name == name }); index >= 0 {
		return &t.Servers[index]
	}
	return nil
}

// ParseURL returns the parts of URL.
func (s TURNServer) ParseURL() (*stun.URI, error) {
	uri, err := stun.ParseURI(s.URL)
	switch {
	case err != nil || uri.Proto != stun.ProtoTypeTCP || uri.Scheme != stun.SchemeTypeTURNS && (uri.Scheme != stun.SchemeTypeTURN || !IsLoopbackHost(uri.Host)):
		return nil, fmt.Errorf("url is %q; expected turns:HOST:PORT, such as turns:turn-1.example.org:443", s.URL)
	case normalizeAddress(formatAddress(uri.Host, uri.Port)) == "":
		return nil, fmt.Errorf("url is %q; expected a DNS name and a port from 1 to 65535", s.URL)
	case net.ParseIP(uri.Host) != nil && !IsLoopbackHost(uri.Host):
		return nil, fmt.Errorf("url is %q; expected a DNS name, because Firefox refuses an IP address", s.URL)
	}
	return uri, nil
}

func (t TURN) validate() error {
	var errs []error
	for index, server := range t.Servers {
		_, err := server.ParseURL()
		switch {
		case err != nil:
		case slices.ContainsFunc(t.Servers[:index], func(other TURNServer) bool {
			return other.URL == server.URL || server.Name != "" && other.Name == server.Name
		}):
			err = errors.New("an earlier server has the same name or url")
		case server.Name != "":
			err = ValidateName(server.Name)
		case t.SecretFile == "":
			err = errors.New("a server without a name is external, and needs turn.secret_file")
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("turn.servers[%d]: %w", index, err))
		}
	}
	return errors.Join(errs...)
}
