// Package pki creates and loads a cluster's keys and certificates.
package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/textfile"
)

// Role is the common name of an internal certificate, and the name of its files.
type Role string

// The certificate roles. RoleOperator is for the operator's commands.
const (
	RoleGlobalController Role = "global-controller"
	RoleZoneController   Role = "zone-controller"
	RoleGateway          Role = "gateway"
	RoleForwarder        Role = "forwarder"
	RoleRecorder         Role = "recorder"
	RoleTURN             Role = "turn"
	RoleOperator         Role = "operator"
)

// ServerName is the DNS name in every internal certificate. Nodes are authenticated
// by role, so that an overflow zone needs no certificates for its new addresses.
const ServerName = "galemeet.internal"

// Names of files in the secrets directory.
const (
	AuthorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	clusterKeyFile           = "cluster.key"
	// TokenKeysFile has one "KEY_ID HEX_KEY" line per HS256 key, and then tokenKeysFormatLine. The first key signs.
	TokenKeysFile = "token.keys"
	// PublicCertificateName is the base name of the gateways' certificate for clients.
	PublicCertificateName = "public"
)

const symmetricKeyBytes = 32

// Secrets is what one role reads from the secrets directory.
type Secrets struct {
	Directory string
	// CertificateFile, KeyFile and AuthorityFile are PEM files, for libraries that take paths.
	CertificateFile, KeyFile, AuthorityFile string
	// ClusterKey is the root of the keys for lease and relay datagrams.
	ClusterKey []byte

	certificate *CertificateReloader
	authorities *x509.CertPool
}

// Load reads the secrets of role from directory.
func Load(directory string, role Role) (*Secrets, error) {
	secrets := &Secrets{
		Directory:       directory,
		CertificateFile: filepath.Join(directory, string(role)+".crt"),
		KeyFile:         filepath.Join(directory, string(role)+".key"),
		AuthorityFile:   filepath.Join(directory, AuthorityCertificateFile),
	}
	var err error
	if secrets.authorities, err = LoadAuthorities(directory); err != nil {
		return nil, err
	}
	if secrets.certificate, err = NewCertificateReloader(secrets.CertificateFile, secrets.KeyFile); err != nil {
		return nil, err
	}
	keyPath := filepath.Join(directory, clusterKeyFile)
	encodedKey, err := textfile.Read(keyPath)
	if err != nil {
		return nil, fmt.Errorf("read cluster key: %w", err)
	}
	secrets.ClusterKey, err = hex.DecodeString(strings.TrimSpace(string(encodedKey)))
	if err != nil || len(secrets.ClusterKey) != symmetricKeyBytes {
		return nil, fmt.Errorf("%s must hold %d hexadecimal digits", keyPath, 2*symmetricKeyBytes)
	}
	return secrets, nil
}

// LoadAuthorities reads the cluster's certificate authority from directory.
func LoadAuthorities(directory string) (*x509.CertPool, error) {
	path := filepath.Join(directory, AuthorityCertificateFile)
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read certificate authority (galemeet init creates it): %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return pool, nil
}

// GetCertificateExpiry returns when the role's current certificate expires.
func (s *Secrets) GetCertificateExpiry() time.Time {
	return s.certificate.GetExpiry()
}

// GetMetricsToken returns the bearer token for /metrics, which is equal on all nodes and permits nothing else.
func (s *Secrets) GetMetricsToken() string {
	mac := hmac.New(sha256.New, s.ClusterKey)
	mac.Write([]byte("galemeet metrics token"))
	return hex.EncodeToString(mac.Sum(nil))
}

// NewTLSConfig returns the mutual TLS configuration for either end of an internal connection.
func (s *Secrets) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		ServerName:     ServerName,
		RootCAs:        s.authorities,
		ClientCAs:      s.authorities,
		ClientAuth:     tls.RequireAndVerifyClientCert,
		GetCertificate: s.certificate.GetCertificate,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return s.certificate.GetCertificate(nil)
		},
	}
}
