package operations

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/s3server"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror"
)

// s3Fault answers a request in place of service.
type s3Fault func(response http.ResponseWriter, request *http.Request, service http.Handler)

// s3FaultFixture reaches its target through a proxy.
type s3FaultFixture struct {
	mirrorFixture
	service http.Handler
	fault   *atomic.Pointer[s3Fault]
	digest  string
}

// startS3FaultFixture creates the snapshot "first" of /data.
func startS3FaultFixture(t *testing.T) s3FaultFixture {
	endpoint, err := url.Parse(s3server.Start(t).Endpoint)
	require.NoError(t, err)
	f := s3FaultFixture{
		mirrorFixture: startMirrorFixture(t), service: httputil.NewSingleHostReverseProxy(endpoint),
		fault: new(atomic.Pointer[s3Fault]),
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if fault := f.fault.Load(); fault != nil {
			(*fault)(response, request, f.service)
		} else {
			f.service.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(proxy.Close)
	f.options.Location, f.options.S3Endpoint = "s3://"+s3server.Bucket+"/site", proxy.URL
	writeFiles(t, f.files, "/data", 3)
	f.digest = f.createSnapshot("/data", "first")
	return f
}

// injectFault applies fault to the requests that isSelected returns true for, until the next call.
func (f s3FaultFixture) injectFault(isSelected func(*http.Request) bool, fault s3Fault) {
	f.fault.Store(new(s3Fault(func(response http.ResponseWriter, request *http.Request, service http.Handler) {
		if isSelected(request) {
			fault(response, request, service)
		} else {
			service.ServeHTTP(response, request)
		}
	})))
}

// selectFirstAttempts selects the first request with each method and URL.
func selectFirstAttempts() func(*http.Request) bool {
	var seen sync.Map
	return func(request *http.Request) bool {
		_, isRepeated := seen.LoadOrStore(request.Method+request.RequestURI, true)
		return !isRepeated
	}
}

func isBlockRequest(request *http.Request, method string) bool {
	return request.Method == method && strings.Contains(request.URL.Path, "/blocks/")
}

func makeStatusFault(status int) s3Fault {
	return func(response http.ResponseWriter, _ *http.Request, _ http.Handler) { response.WriteHeader(status) }
}

func sendHalfOfResponse(response http.ResponseWriter, request *http.Request, service http.Handler) {
	recorded := httptest.NewRecorder()
	service.ServeHTTP(recorded, request)
	if body := recorded.Body.Bytes(); len(body) > 0 {
		for name, values := range recorded.Header() {
			response.Header()[name] = values
		}
		response.WriteHeader(recorded.Code)
		_, _ = response.Write(body[:len(body)/2])
		_ = http.NewResponseController(response).Flush()
	}
}

func TestMirrorCommandsSurviveOneFaultOfEachRequest(t *testing.T) {
	f := startS3FaultFixture(t)
	for name, fault := range map[string]s3Fault{
		"unavailable":  makeStatusFault(http.StatusServiceUnavailable),
		"lost-request": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"truncated-response": func(response http.ResponseWriter, request *http.Request, service http.Handler) {
			sendHalfOfResponse(response, request, service)
			panic(http.ErrAbortHandler)
		},
	} {
		f.options.Location = "s3://" + s3server.Bucket + "/" + name
		for _, arguments := range [][]string{
			{"push", "/data", "TARGET"},
			{"list", "TARGET"},
			{"verify", "TARGET"},
			{"restore", "TARGET", "/" + name},
			{"unlock", "TARGET"},
			{"delete", "TARGET", "first"},
		} {
			f.injectFault(selectFirstAttempts(), fault)
			f.requireMirror(arguments...)
		}
		require.Equal(t, f.digest, f.computeDigest("/"+name))
		require.Zero(t, countTargetBlocks(t, f.openTarget()))
	}
}

func TestMirrorRepeatsRequestsWhoseResponsesStall(t *testing.T) {
	f := startS3FaultFixture(t)
	f.requireMirror("push", "/data", "TARGET")
	f.options.ProgressTimeout = time.Second
	opened := f.openTarget()
	stallResponse := func(response http.ResponseWriter, request *http.Request, service http.Handler) {
		sendHalfOfResponse(response, request, service)
		<-request.Context().Done()
	}
	f.injectFault(selectFirstAttempts(), stallResponse)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	result, err := mirror.VerifySnapshots(ctx, opened, mirror.Selector{}, nil)
	require.NoError(t, err)
	require.Empty(t, result.Damaged)
	require.EqualValues(t, 4, result.BlockCount)
}

func TestMirrorVerifyReportsNoDamageWhenReadsFail(t *testing.T) {
	f := startS3FaultFixture(t)
	f.requireMirror("push", "/data", "TARGET")
	for _, prefix := range []string{"/blocks/", "/records/"} {
		f.injectFault(func(request *http.Request) bool { return strings.Contains(request.URL.Path, prefix) },
			makeStatusFault(http.StatusForbidden))
		f.requireMirrorFailure(1, "is incomplete: ", "verify", "TARGET")
	}
}

func TestMirrorDeletesNoBlockAfterEmptyListing(t *testing.T) {
	f := startS3FaultFixture(t)
	f.requireMirror("push", "/data", "TARGET")
	for firstEmptyIndex := range int64(3) {
		var listingCount atomic.Int64
		f.injectFault(func(request *http.Request) bool {
			return request.URL.Query().Get("prefix") == "site/records/" && listingCount.Add(1) > firstEmptyIndex
		}, func(response http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_, _ = io.WriteString(response, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
		})
		f.requireMirrorFailure(1, "the listing is incomplete", "delete", "TARGET")
		f.fault.Store(nil)
		f.requireMirror("verify", "TARGET")
	}
}

// shortLivedRequestTarget shortens the wait for pending deletions.
type shortLivedRequestTarget struct{ mirror.Target }

func (shortLivedRequestTarget) GetRequestLifetime() time.Duration { return time.Millisecond }

func TestMirrorPushWaitsForDeletionWithUnknownOutcome(t *testing.T) {
	f := startS3FaultFixture(t)
	f.requireMirror("push", "/data", "TARGET")
	var delayed atomic.Pointer[http.Request]
	f.injectFault(func(request *http.Request) bool {
		return isBlockRequest(request, http.MethodDelete) && delayed.CompareAndSwap(nil, request.Clone(t.Context()))
	}, makeStatusFault(http.StatusGatewayTimeout))
	f.requireMirror("delete", "TARGET", "first")
	deliverDeletion := sync.OnceFunc(func() {
		recorded := httptest.NewRecorder()
		f.service.ServeHTTP(recorded, delayed.Load())
		assert.Equal(t, http.StatusNoContent, recorded.Code, fmt.Sprint(recorded.Body))
	})

	push, err := mirror.NewPush(t.Context(), f.files, "/data")
	require.NoError(t, err)
	push.Target, push.Location = shortLivedRequestTarget{f.openTarget()}, "target"
	push.ReportWait = func(time.Time) { deliverDeletion() }
	_, err = mirror.PushSnapshots(t.Context(), push)
	require.NoError(t, err)
	deliverDeletion()
	f.requireMirror("verify", "TARGET")
}

func TestMirrorPushWaitsForRequestsOfKilledDeletion(t *testing.T) {
	f := startS3FaultFixture(t)
	f.requireMirror("push", "/data", "TARGET")
	deletionStarts := make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(deletionStarts) })
	f.injectFault(func(request *http.Request) bool { return isBlockRequest(request, http.MethodDelete) },
		func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			reportStart()
			<-request.Context().Done()
		})
	deletion := exec.CommandContext(t.Context(), f.Executable, f.makeArguments("delete", "TARGET", "first")...)
	require.NoError(t, deletion.Start())
	<-deletionStarts
	require.NoError(t, deletion.Process.Kill())
	require.Error(t, deletion.Wait())

	push, err := mirror.NewPush(t.Context(), f.files, "/data")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	push.Target, push.Location, push.ReportWait = f.openTarget(), "target", func(time.Time) { cancel() }
	_, err = mirror.PushSnapshots(ctx, push)
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, f.listMirroredNames())
}
