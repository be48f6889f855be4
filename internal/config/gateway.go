package config

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

// Gateway has the settings that all gateways share.
type Gateway struct {
	// TLSCertificateFile and TLSKeyFile hold the PEM certificate that clients see.
	TLSCertificateFile string `yaml:"tls_certificate_file"`
	TLSKeyFile         string `yaml:"tls_key_file"`
	// MemberTimeout is how long a member without a connection stays in the roster.
	MemberTimeout time.Duration `yaml:"member_timeout"`
	// MaxConnectionCount limits the WebSockets of one gateway. Further ones are refused as overloaded.
	MaxConnectionCount int `yaml:"max_connection_count"`
	// EventRetention has no effect. Released cluster files have it, and the history database now holds the retention.
	EventRetention *string `yaml:"event_retention,omitempty"`
	// WebhookURL, if set, gets every attendance and audit event, signed with the content of WebhookSecretFile.
	WebhookURL        string `yaml:"webhook_url,omitempty"`
	WebhookSecretFile string `yaml:"webhook_secret_file,omitempty"`
}

func getDefaultGateway() Gateway {
	return Gateway{
		TLSCertificateFile: "secrets/public.crt",
		TLSKeyFile:         "secrets/public.key",
		MemberTimeout:      15 * time.Second,
		MaxConnectionCount: 50_000,
	}
}

func (g Gateway) validate() error {
	switch {
	case g.TLSCertificateFile == "" || g.TLSKeyFile == "":
		return errors.New("gateway.tls_certificate_file and gateway.tls_key_file must not be empty")
	case g.MemberTimeout < time.Second:
		return fmt.Errorf("gateway.member_timeout is %v; expected at least 1s", g.MemberTimeout)
	case g.MaxConnectionCount < 1:
		return fmt.Errorf("gateway.max_connection_count is %d; expected at least 1", g.MaxConnectionCount)
	case (g.WebhookURL == "") != (g.WebhookSecretFile == ""):
		return errors.New("gateway.webhook_url and gateway.webhook_secret_file must be set together")
	case g.WebhookURL != "":
		return ValidatePublicURL("gateway.webhook_url", g.WebhookURL)
	}
	return nil
}

// ValidatePublicURL checks that rawURL, the setting with name, uses TLS unless its host is a loopback one.
func ValidatePublicURL(name, rawURL string) error {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "https" && (parsed.Scheme != "http" || !IsLoopbackHost(parsed.Hostname()))) {
		return fmt.Errorf("%s is %q; expected an https URL, or an http URL with a loopback host", name, rawURL)
	}
	return nil
}

// ValidateGatewayURL is ValidatePublicURL for a gateway's base URL, of which clients use only the origin.
func ValidateGatewayURL(name, rawURL string) error {
	if err := ValidatePublicURL(name, rawURL); err != nil {
		return err
	}
	if _, authority, _ := strings.Cut(strings.TrimSuffix(rawURL, "/"), "://"); strings.ContainsAny(authority, "/?#@") {
		return fmt.Errorf("%s is %q; expected no path, query, fragment or user, because a gateway serves the root of its host", name, rawURL)
	}
	return nil
}

// IsLoopbackHost reports whether host, a name or IP address, is reachable only from this machine.
func IsLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && address.IsLoopback())
}
