package config

import "errors"

// Gateway has the settings that all gateways share.
type Gateway struct {
	// TLSCertificateFile and TLSKeyFile hold the PEM certificate that clients see.
	TLSCertificateFile string `yaml:"tls_certificate_file"`
	TLSKeyFile         string `yaml:"tls_key_file"`
}

func getDefaultGateway() Gateway {
	return Gateway{TLSCertificateFile: "secrets/public.crt", TLSKeyFile: "secrets/public.key"}
}

func (g Gateway) validate() error {
	if g.TLSCertificateFile == "" || g.TLSKeyFile == "" {
		return errors.New("gateway.tls_certificate_file and gateway.tls_key_file must not be empty")
	}
	return nil
}
