package pki

import (
	"crypto/x509"
	"fmt"
	"time"
)

// CertificateInfo describes one of the certificates of a principal.
type CertificateInfo struct {
	Principal
	// SerialNumber is hexadecimal, as `openssl x509 -serial` prints it.
	SerialNumber string
	Expiry       time.Time
}

// DescribeCertificate returns the description of certificate, which names principal.
func DescribeCertificate(principal Principal, certificate *x509.Certificate) CertificateInfo {
	serialNumber := fmt.Sprintf("%X", certificate.SerialNumber.Bytes())
	return CertificateInfo{Principal: principal, SerialNumber: serialNumber, Expiry: certificate.NotAfter}
}
