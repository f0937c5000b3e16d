package test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
)

const (
	objectBytes = 1 << 30
	bufferBytes = 1 << 20
	// awscli has these defaults.
	defaultPartBytes, defaultConnectionCount = 8 << 20, 10
)

// transfers moves one object in several ways. It uses presigned URLs, so that its own hashing is not measured.
type transfers struct {
	*fixture
	contents []byte
	http     *http.Client
}

// BenchmarkLargeObject compares the gateway with the Go API. Each object has new bytes, and is read from the
// storage nodes, because the process that reads it has not written it.
func BenchmarkLargeObject(b *testing.B) {
	m := transfers{
		startFixture(b), make([]byte, objectBytes),
		&http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: defaultConnectionCount}},
	}
	rand.Read(m.contents)
	writer, reader := m.Connect(b), m.Connect(b)
	putWithAPI := func(key string) error { return m.putWithAPI(writer, key) }
	for _, method := range []struct {
		name     string
		put, get func(key string) error
	}{
		{"put/api", putWithAPI, nil},
		{"put/single", m.putWhole, nil},
		{"put/parts", m.putParts, nil},
		{"get/api", putWithAPI, func(key string) error { return m.getWithAPI(reader, key) }},
		{"get/single", putWithAPI, func(key string) error { return m.getRanges(key, objectBytes) }},
		{"get/ranges", putWithAPI, func(key string) error { return m.getRanges(key, defaultPartBytes) }},
	} {
		b.Run(method.name, func(b *testing.B) {
			b.SetBytes(objectBytes)
			for b.Loop() {
				b.StopTimer()
				key, measured := rand.Text(), method.put
				for chunk := range slices.Chunk(m.contents, bufferBytes) {
					copy(chunk, key)
				}
				if method.get != nil {
					measured = method.get
					require.NoError(b, method.put(key))
				}
				b.StartTimer()
				require.NoError(b, measured(key))
				b.StopTimer()
				require.NoError(b, os.Remove(m.bucketPath+"/"+key))
				m.RequireCommand("gc", "run", "--retention", "0s")
				b.StartTimer()
			}
		})
	}
}

func (m transfers) putWithAPI(files *client.Client, key string) error {
	file, err := files.Create(m.t.Context(), m.access.Directory+"/"+key)
	if err != nil {
		return err
	}
	defer file.Discard()
	for chunk := range slices.Chunk(m.contents, bufferBytes) {
		if _, err := file.Write(chunk); err != nil {
			return err
		}
	}
	return file.Close()
}

func (m transfers) getWithAPI(files *client.Client, key string) error {
	file, err := files.Open(m.t.Context(), m.access.Directory+"/"+key)
	if err != nil {
		return err
	}
	defer file.Close()
	return compareStream(file, m.contents)
}

func compareStream(source io.Reader, expected []byte) error {
	buffer := make([]byte, min(bufferBytes, len(expected)))
	for chunk := range slices.Chunk(expected, bufferBytes) {
		if _, err := io.ReadFull(source, buffer); err != nil || !bytes.Equal(buffer, chunk) {
			return fmt.Errorf("the bytes differ, or the read has failed: %w", err)
		}
	}
	return nil
}

// sendRequest returns the ETag, and compares the response's body with expected.
func (m transfers) sendRequest(signed *v4.PresignedHTTPRequest, body, expected []byte) (string, error) {
	request, err := http.NewRequest(signed.Method, signed.URL, bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	request.Header = signed.SignedHeader
	response, err := m.http.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return "", fmt.Errorf("%s has the status %s", signed.Method, response.Status)
	}
	return response.Header.Get("ETag"), compareStream(response.Body, expected)
}

func (m transfers) putWhole(key string) error {
	signed, err := s3.NewPresignClient(m.s3).PresignPutObject(m.t.Context(),
		&s3.PutObjectInput{Bucket: &m.access.Bucket, Key: &key})
	if err == nil {
		_, err = m.sendRequest(signed, m.contents, nil)
	}
	return err
}

func runForEachPart(partBytes int, run func(offset int) error) error {
	var requests errgroup.Group
	requests.SetLimit(defaultConnectionCount)
	for offset := 0; offset < objectBytes; offset += partBytes {
		requests.Go(func() error { return run(offset) })
	}
	return requests.Wait()
}

func (m transfers) putParts(key string) error {
	ctx, bucket := m.t.Context(), &m.access.Bucket
	created, err := m.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	if err != nil {
		return err
	}
	listed := &types.CompletedMultipartUpload{Parts: make([]types.CompletedPart, objectBytes/defaultPartBytes)}
	err = runForEachPart(defaultPartBytes, func(offset int) error {
		part := &listed.Parts[offset/defaultPartBytes]
		part.PartNumber, part.ETag = new(int32(offset/defaultPartBytes+1)), new("")
		signed, err := s3.NewPresignClient(m.s3).PresignUploadPart(ctx,
			&s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: created.UploadId, PartNumber: part.PartNumber})
		if err == nil {
			*part.ETag, err = m.sendRequest(signed, m.contents[offset:][:defaultPartBytes], nil)
		}
		return err
	})
	if err == nil {
		_, err = m.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: &key, UploadId: created.UploadId, MultipartUpload: listed,
		})
	}
	return err
}

func (m transfers) getRanges(key string, partBytes int) error {
	return runForEachPart(partBytes, func(offset int) error {
		signed, err := s3.NewPresignClient(m.s3).PresignGetObject(m.t.Context(), &s3.GetObjectInput{
			Bucket: &m.access.Bucket, Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+partBytes-1)),
		})
		if err == nil {
			_, err = m.sendRequest(signed, nil, m.contents[offset:][:partBytes])
		}
		return err
	})
}
