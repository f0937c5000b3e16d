// Package gateway serves directories of a cluster as S3 buckets. versitygw implements the protocol, and this
// package its backend on the Go API. All objects and uploads are in the file system, so any gateway can serve any
// request.
//
// Invariant O1: a key shows a whole, saved, authenticated upload or its previous contents, and different bytes
// never share an ETag through a stale attribute.
package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

// fileBackend implements versitygw's backend. The strings in its inputs point into buffers that the HTTP server
// reuses, so those that reach the Go API, whose caches keep them, must be cloned.
type fileBackend struct {
	backend.BackendUnsupported
	cluster *client.Client
	// ctx replaces the context of each request, which the HTTP server reuses too.
	ctx      context.Context
	settings atomic.Pointer[config.S3Settings]
	// downloadPermits bounds the response bodies, which outlive their requests' handlers.
	downloadPermits *semaphore.Weighted
	// examined has the keys of HEAD requests, and listedLinks those of recordListedLink.
	examined, listedLinks, listedDirectories examinedKeys
	// moveDestinations has the links that were in listedLinks while their target's directory was in listedDirectories.
	moveDestinations examinedKeys
}

// bucket is one user's access to one bucket.
type bucket struct {
	backend *fileBackend
	ctx     context.Context
	name    string
	// files acts as user, and cannot leave the bucket's directory.
	files *client.Client
	user  config.S3Key
}

// getUser returns the authenticated caller. It refuses anonymous callers and the library's root account.
func (f *fileBackend) getUser(request context.Context) (config.S3Key, error) {
	account, _ := request.Value(string(utils.ContextKeyAccount)).(auth.Account)
	user, isKnown := f.settings.Load().Keys[account.Access]
	if !isKnown {
		return user, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	return user, nil
}

func (f *fileBackend) openBucket(request context.Context, name string) (*bucket, error) {
	user, err := f.getUser(request)
	if err != nil {
		return nil, err
	}
	return f.openBucketAs(user, name)
}

func (f *fileBackend) openBucketAs(user config.S3Key, name string) (*bucket, error) {
	directory, isConfigured := f.settings.Load().Buckets[name]
	if !isConfigured {
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucket, name)
	}
	files, err := f.cluster.WithUser(client.User{UID: user.UID, GID: user.GID, Groups: user.Groups}).
		Confine(f.ctx, directory)
	if isAbsent(err) {
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucket, name)
	}
	return &bucket{backend: f, ctx: f.ctx, name: name, files: files, user: user}, err
}

func (f *fileBackend) openKey(request context.Context, name, key *string) (*bucket, objectKey, error) {
	b, err := f.openBucket(request, *name)
	if err != nil {
		return nil, "", err
	}
	parsed, err := parseKey(*key)
	return b, parsed, err
}

// statBucket needs the permission to search the bucket's directory.
func (f *fileBackend) statBucket(request context.Context, name string) (fs.FileInfo, error) {
	b, err := f.openBucket(request, name)
	if err != nil {
		return nil, err
	}
	if _, err := b.files.Lstat(b.ctx, stagingName); err != nil && !isAbsent(err) {
		return nil, err
	}
	return b.files.Stat(b.ctx, ".")
}

func (f *fileBackend) ListBuckets(
	request context.Context, input s3response.ListBucketsInput,
) (result s3response.ListAllMyBucketsResult, err error) {
	defer convertError(&err)
	result.Owner, result.Prefix = s3response.CanonicalUser{ID: input.Owner}, input.Prefix
	for _, name := range slices.Sorted(maps.Keys(f.settings.Load().Buckets)) {
		if name <= input.ContinuationToken || !strings.HasPrefix(name, input.Prefix) {
			continue
		}
		info, err := f.statBucket(request, name)
		if _, isRefused := errors.AsType[s3err.S3Error](err); isRefused || errors.Is(err, fs.ErrPermission) {
			continue
		} else if err != nil {
			return result, err
		}
		if count := len(result.Buckets.Bucket); count > 0 && count == int(input.MaxBuckets) {
			result.ContinuationToken = result.Buckets.Bucket[count-1].Name
			break
		}
		result.Buckets.Bucket = append(result.Buckets.Bucket,
			s3response.ListAllMyBucketsEntry{Name: name, CreationDate: info.ModTime()})
	}
	return result, nil
}

func (f *fileBackend) HeadBucket(
	request context.Context,
	input *s3.HeadBucketInput,
) (_ *s3.HeadBucketOutput, err error) {
	defer convertError(&err)
	_, err = f.statBucket(request, *input.Bucket)
	return &s3.HeadBucketOutput{}, err
}

// CreateBucket succeeds for an existing bucket, as in us-east-1. rclone calls it before an upload.
func (f *fileBackend) CreateBucket(request context.Context, input *s3.CreateBucketInput, _ []byte) (err error) {
	defer convertError(&err)
	_, err = f.statBucket(request, *input.Bucket)
	if errors.Is(err, s3err.GetAPIError(s3err.ErrNoSuchBucket)) {
		return describeError(s3err.ErrAccessDenied, "Only the gateway's configuration can add a bucket.")
	}
	return err
}

// GetBucketAcl reports the caller as the owner, so that the file system alone authorizes.
func (f *fileBackend) GetBucketAcl( //nolint:revive // The library's interface has this name.
	request context.Context, input *s3.GetBucketAclInput,
) (_ []byte, err error) {
	defer convertError(&err)
	b, err := f.openBucket(request, *input.Bucket)
	if err != nil {
		return nil, err
	}
	return json.Marshal(auth.ACL{Owner: b.user.AccessKey, Grantees: []auth.Grantee{
		{Permission: auth.PermissionFullControl, Access: b.user.AccessKey, Type: types.TypeCanonicalUser},
	}})
}

func (*fileBackend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (*fileBackend) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}

func (*fileBackend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

// GetBucketVersioning reports that versioning was never enabled.
func (*fileBackend) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}

// accountService gives versitygw the secrets of the key file.
type accountService struct {
	auth.IAMServiceSingle // It refuses every change.
	settings              *atomic.Pointer[config.S3Settings]
}

func (s accountService) GetUserAccount(accessKey string) (auth.Account, error) {
	key, isKnown := s.settings.Load().Keys[accessKey]
	if !isKnown {
		return auth.Account{}, auth.ErrNoSuchUser
	}
	return auth.Account{Access: key.AccessKey, Secret: key.SecretKey, Role: auth.RoleUserPlus}, nil
}

// ResolveAccounts returns the unknown keys. It reports none, which would let callers probe for keys.
func (accountService) ResolveAccounts([]string) ([]string, error) { return nil, nil }
