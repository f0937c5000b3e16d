package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

func TestEveryOperationOfTheSDKIsServedOrRefused(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.putObject("file", "data"))
	// Some operations add a prefix to the host name.
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(f.endpoint, "http://"))
	}}
	defer transport.CloseIdleConnections()
	sdk := reflect.ValueOf(s3.New(f.s3.Options(), func(options *s3.Options) {
		options.HTTPClient = &http.Client{Transport: transport}
		options.APIOptions = append(options.APIOptions, func(stack *middleware.Stack) error {
			_, _ = stack.Initialize.Remove("OperationInputValidation") // Some operations have none.
			return nil
		})
	}))
	// Other tests cover the three changes that would succeed. The SDK sends no request for the last two.
	omitted := []string{"PutObject", "DeleteObject", "CreateMultipartUpload", "ListDirectoryBuckets", "Options"}
	var served []string
	for method, call := range sdk.Methods() {
		if slices.Contains(omitted, method.Name) {
			continue
		}
		input := reflect.New(call.Type().In(1).Elem())
		for name, value := range map[string]any{
			"Bucket": bucketName, "Key": new("file"), "UploadId": new("upload"), "PartNumber": new(int32(1)),
			"CopySource": new("runs/absent"), "RequestRoute": new("route"),
		} {
			if field := input.Elem().FieldByName(name); field.IsValid() {
				field.Set(reflect.ValueOf(value))
			}
		}
		err, _ := call.Call([]reflect.Value{reflect.ValueOf(t.Context()), input})[1].Interface().(error)
		if err == nil {
			served = append(served, method.Name)
		} else {
			var response *smithyhttp.ResponseError
			require.ErrorAs(t, err, &response, method.Name)
			require.GreaterOrEqual(t, response.HTTPStatusCode(), http.StatusBadRequest, "%s: %v", method.Name, err)
		}
		contents, _, err := f.getObject("file")
		require.NoError(t, err, method.Name)
		require.Equal(t, "data", contents, method.Name)
	}
	require.Equal(t, strings.Fields(`CreateBucket GetBucketAcl GetBucketLocation GetBucketVersioning GetObject
		GetObjectTagging HeadBucket HeadObject ListBuckets ListMultipartUploads
		ListObjectVersions ListObjects ListObjectsV2`), served)
}

// sendPresigned returns the status of a request for the key "file" that has query in its signed URL.
func (f *fixture) sendPresigned(method string, query url.Values, body string) int {
	query.Set("X-Amz-Expires", "3600")
	request, err := http.NewRequestWithContext(f.Context(), method, f.endpoint+"/runs/file?"+query.Encode(),
		strings.NewReader(body))
	require.NoError(f, err)
	keys := aws.Credentials{AccessKeyID: alice.AccessKey, SecretAccessKey: alice.SecretKey}
	signed, _, err := v4.NewSigner().PresignHTTP(
		f.Context(), keys, request, "UNSIGNED-PAYLOAD", "s3", region, time.Now())
	require.NoError(f, err)
	request.URL, err = url.Parse(signed)
	require.NoError(f, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	response.Body.Close()
	return response.StatusCode
}

func TestParametersOfAPresignedURLApplyOrAreRefused(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putObject("file", "previous"), f.putObject("source", "source"))
	digest := sha256.Sum256([]byte("intended"))
	encoded := base64.StdEncoding.EncodeToString(digest[:])
	for _, refused := range []struct {
		method, name, value string
		expectedStatus      int
	}{
		{"PUT", "x-amz-checksum-sha256", encoded, http.StatusBadRequest},
		{"PUT", "x-amz-copy-source", "runs/source", http.StatusNotImplemented},
		{"PUT", "x-amz-future-feature", "on", http.StatusNotImplemented},
		{"PUT", "futureOperation", "", http.StatusNotImplemented},
		{"DELETE", "futureOperation", "", http.StatusNotImplemented},
		{"DELETE", "x-amz-if-match-size", "1", http.StatusNotImplemented},
		{"GET", "futureOperation", "", http.StatusNotImplemented},
	} {
		status := f.sendPresigned(refused.method, url.Values{refused.name: {refused.value}}, "")
		require.Equal(t, refused.expectedStatus, status, refused)
		f.requireObject("file", "previous")
	}
	require.Equal(t, http.StatusOK, f.sendPresigned("GET", url.Values{"random": {"42"}}, ""))
	accepted := map[string]string{"x-amz-checksum-sha256": encoded, "x-amz-checksum-crc32": emptyBodyCRC32}
	for name, value := range accepted {
		query := url.Values{name: {value}, "x-amz-meta-sample": {name}, "x-id": {"PutObject"}}
		require.Equal(t, http.StatusOK, f.sendPresigned("PUT", query, "intended"))
		f.requireObject("file", "intended")
		require.Equal(t, map[string]string{"sample": name}, f.headObject("file").Metadata)
	}
}
