package target

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	defaultProgressTimeout = time.Minute
	// maxIdleConnections covers the parallelism of a push or restore.
	maxIdleConnections = 128
)

var bucketFaults = faultModel{
	isTransient: isTransientS3Error,
	// MinIO answers 503 for an object with a wrong checksum, or closes the connection within its body.
	isObjectFault: func(err error) bool { return isTransientS3Error(err) && !isRequestRefused(err) },
	retryTimeout:  15 * time.Minute,
	// S3 accepts a signature for 15 minutes. The rest allows for the differences between clocks.
	requestLifetime: 20 * time.Minute,
}

// throttlingCodes are the transient errors that some services send with the status 400 or 403.
var throttlingCodes = []string{
	"RequestTimeout", "IncompleteBody", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
	"SlowDown",
}

// isTransientS3Error is true for errors of unknown types, because the library replaces some network errors with text.
func isTransientS3Error(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		switch response.StatusCode {
		case http.StatusRequestTimeout, http.StatusTooManyRequests:
			return true
		case http.StatusNotImplemented, http.StatusInsufficientStorage:
			return false
		}
		return response.StatusCode >= http.StatusInternalServerError || slices.Contains(throttlingCodes, response.Code)
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !isUntrusted && !errors.Is(err, http.ErrSchemeMismatch) &&
		!errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) && !errors.Is(err, ErrDamaged)
}

// isRequestRefused reports whether err proves that the service did not execute the request.
// A proxy sends a status from 500 also after it has forwarded the request.
func isRequestRefused(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return response.StatusCode < http.StatusInternalServerError || response.Code == "SlowDown"
	}
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	return isNetworkErr && networkErr.Op == "dial"
}

// newTransport fails a request whose connection transfers no byte for progressTimeout.
func newTransport(isSecure bool, progressTimeout time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = maxIdleConnections, progressTimeout/2
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return progressConnection{connection, progressTimeout}, nil
	}
	return transport, nil
}

// progressConnection has one deadline for both directions, so an upload extends the wait for its response.
type progressConnection struct {
	net.Conn
	timeout time.Duration
}

func (c progressConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // It fails only for a closed connection, as Read then does.
	return c.Conn.Read(buffer)
}

func (c progressConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Write(data)
}
