package target

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// bucket is a backend in S3. It sends each request once.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty, or ends with a slash.
	prefix string
}

// openBucket contacts only the given endpoint. In particular, it asks no instance metadata service for credentials.
func openBucket(ctx context.Context, options Options) (_ *retryingBackend, location string, _ error) {
	location, recordedEndpoint, _ := strings.Cut(options.Location, " at ")
	rest, isS3 := strings.CutPrefix(location, "s3://")
	name, prefix, _ := strings.Cut(rest, "/")
	if !isS3 || name == "" {
		return nil, "", errors.New("expected a directory or s3://BUCKET/PREFIX")
	}
	rawEndpoint := cmp.Or(recordedEndpoint, options.S3Endpoint, os.Getenv("AWS_ENDPOINT_URL"))
	endpoint, err := url.Parse(rawEndpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, "", fmt.Errorf("the endpoint is %q; set --s3-endpoint or AWS_ENDPOINT_URL to https://HOST[:PORT]",
			rawEndpoint)
	}
	accessKey, secretKey := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if accessKey == "" || secretKey == "" {
		return nil, "", errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	transport, err := newTransport(endpoint.Scheme == "https", cmp.Or(options.ProgressTimeout, defaultProgressTimeout))
	if err != nil {
		return nil, "", err
	}
	b := bucket{name: name, prefix: strings.TrimLeft(path.Clean("/"+prefix)+"/", "/")}
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(accessKey, secretKey, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: endpoint.Scheme == "https", Region: os.Getenv("AWS_REGION"), Transport: transport, MaxRetries: 1,
	})
	if err != nil {
		return nil, "", err
	}
	var exists bool
	retrying := newRetryingBackend(b, bucketFaults)
	err = retrying.retryRequest(ctx, func() (err error) {
		exists, err = b.client.BucketExists(ctx, name)
		return err
	})
	if err != nil || !exists {
		return nil, "", cmp.Or(err, fmt.Errorf("the bucket %q does not exist; create it", name))
	}
	return retrying, fmt.Sprintf("s3://%s at %s://%s", path.Join(name, b.prefix), endpoint.Scheme, endpoint.Host), nil
}

func convertS3Error(err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return fs.ErrNotExist
	case minio.PreconditionFailed:
		return fs.ErrExist
	}
	return err
}

// putObject lets the server check a CRC-32C, which costs much less than signing the payload.
func (b bucket) putObject(ctx context.Context, key string, data []byte, isExclusive bool) error {
	checksum := binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, castagnoliTable))
	options := minio.PutObjectOptions{
		DisableMultipart: true, DisableContentSha256: true,
		UserMetadata: map[string]string{"X-Amz-Checksum-Crc32c": base64.StdEncoding.EncodeToString(checksum)},
	}
	if isExclusive {
		options.SetMatchETagExcept("*")
	}
	// After an error, the HTTP transport may still read the body, and the caller recycles data.
	body := bytes.NewReader(bytes.Clone(data))
	_, err := b.client.PutObject(ctx, b.name, b.prefix+key, body, body.Size(), options)
	return convertS3Error(err)
}

func (b bucket) getObject(ctx context.Context, key string) ([]byte, error) {
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+key, minio.GetObjectOptions{})
	if err != nil {
		return nil, convertS3Error(err)
	}
	defer body.Close()
	return readObject(key, body, info.Size)
}

func (bucket) evictObject(string) {}

func (b bucket) statObject(ctx context.Context, key string) error {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+key, minio.StatObjectOptions{})
	return convertS3Error(err)
}

func (b bucket) deleteObject(ctx context.Context, key string) error {
	err := b.client.RemoveObject(ctx, b.name, b.prefix+key, minio.RemoveObjectOptions{})
	if errors.Is(convertS3Error(err), fs.ErrNotExist) {
		return nil
	} else if isRequestRefused(err) {
		return fmt.Errorf("%w: %w", errNotExecuted, err)
	}
	return err
}

func (b bucket) listKeys(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
		if afterKey != "" {
			options.StartAfter = b.prefix + afterKey
		}
		for object := range b.client.ListObjectsIter(ctx, b.name, options) {
			if !yield(strings.TrimPrefix(object.Key, b.prefix), object.Err) || object.Err != nil {
				return
			}
		}
		// The library ends a cancelled listing without an error.
		if ctx.Err() != nil {
			yield("", context.Cause(ctx))
		}
	}
}
