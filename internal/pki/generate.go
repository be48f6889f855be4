package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

const (
	authorityLifetime   = 20 * 365 * 24 * time.Hour
	certificateLifetime = 2 * 365 * 24 * time.Hour
	// clockTolerance backdates certificates for machines whose wall clock is behind.
	clockTolerance = 24 * time.Hour
)

// Generate creates directory with a new authority, all certificates and the symmetric keys.
// The public certificate is valid for publicHosts. Generate never overwrites a directory.
func Generate(directory string, publicHosts []string) error {
	if err := validatePublicHosts(publicHosts); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return fmt.Errorf("create secrets directory: %w", err)
	}
	authority := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "galemeet cluster authority"},
		NotAfter:              time.Now().Add(authorityLifetime),
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	if err := writeCertificate(directory, "ca", authority, nil); err != nil {
		return err
	}
	return errors.Join(
		RenewCertificates(directory),
		issueCertificate(directory, PublicCertificateName, publicHosts, x509.ExtKeyUsageServerAuth),
		writeSecretFile(filepath.Join(directory, clusterKeyFile), []byte(generateHexKey()+"\n")),
		writeSecretFile(filepath.Join(directory, TokenKeysFile), []byte(generateTokenKeyLine()+generateTokenKeyLine())),
	)
}

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9-]+(\.[A-Za-z0-9-]+)*$`)

func validatePublicHosts(publicHosts []string) error {
	for _, host := range publicHosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("public host %q is neither an IP address nor an ASCII DNS name, such as meet.example.org", host)
		}
	}
	return nil
}

// RenewCertificates replaces the certificate and key of every role, using the authority in directory.
func RenewCertificates(directory string) error {
	for _, role := range []Role{RoleGlobalController, RoleZoneController, RoleGateway, RoleForwarder, RoleRecorder, RoleTURN, RoleOperator} {
		err := issueCertificate(directory, string(role), []string{ServerName}, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
		if err != nil {
			return err
		}
	}
	return nil
}

func generateTokenKeyLine() string {
	return fmt.Sprintf("%s %s\n", rand.Text()[:8], generateHexKey())
}

func generateHexKey() string {
	key := make([]byte, symmetricKeyBytes)
	rand.Read(key)
	return hex.EncodeToString(key)
}

func issueCertificate(directory, name string, hosts []string, usages ...x509.ExtKeyUsage) error {
	authority, err := loadKeyPair(filepath.Join(directory, AuthorityCertificateFile), filepath.Join(directory, authorityKeyFile))
	if err != nil {
		return fmt.Errorf("load certificate authority: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		NotAfter:    time.Now().Add(certificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: usages,
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return writeCertificate(directory, name, template, &authority)
}

// writeCertificate writes name.crt and name.key. A nil issuer means self-signed.
func writeCertificate(directory, name string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockTolerance)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return fmt.Errorf("create certificate %s: %w", name, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	basePath := filepath.Join(directory, name)
	return errors.Join(
		writeSecretFile(basePath+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})),
		writeSecretFile(basePath+".crt", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})),
	)
}
