package pki

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/galewood-learning/galemeet/internal/textfile"
)

// reloadInterval bounds both the file reads per process and the delay of a rotation.
const reloadInterval = 2 * time.Second

// CertificateReloader serves a certificate from files that may be replaced at run time.
type CertificateReloader struct {
	certificateFile, keyFile string

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// NewCertificateReloader loads the PEM files certificateFile and keyFile.
func NewCertificateReloader(certificateFile, keyFile string) (*CertificateReloader, error) {
	reloader := &CertificateReloader{certificateFile: certificateFile, keyFile: keyFile}
	return reloader, reloader.load()
}

// GetCertificate implements tls.Config.GetCertificate. While the files are
// inconsistent, as between the replacement of one and the other, the last certificate stays.
func (r *CertificateReloader) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return r.getCurrent(), nil
}

// GetExpiry returns when the current certificate expires.
func (r *CertificateReloader) GetExpiry() time.Time { return r.getCurrent().Leaf.NotAfter }

func (r *CertificateReloader) getCurrent() *tls.Certificate {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.loadTime) > reloadInterval {
		if err := r.load(); err != nil {
			slog.Warn("keeping the previous certificate", "error", err)
		}
	}
	return r.certificate
}

// loadKeyPair is tls.LoadX509KeyPair, which would skip a PEM block that follows a byte order mark.
func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, certificateErr := textfile.Read(certificateFile)
	key, keyErr := textfile.Read(keyFile)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func (r *CertificateReloader) load() error {
	r.loadTime = time.Now()
	certificate, err := loadKeyPair(r.certificateFile, r.keyFile)
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", r.certificateFile, r.keyFile, err)
	}
	r.certificate = &certificate
	return nil
}

// RegisterPublicExpiry exports the expiry of a certificate that clients see.
func (r *CertificateReloader) RegisterPublicExpiry(registerer prometheus.Registerer) {
	registerer.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "galemeet_public_certificate_expiry_timestamp_seconds",
		Help: "When the certificate for clients expires, as a Unix time.",
	}, func() float64 { return float64(r.GetExpiry().Unix()) }))
}
