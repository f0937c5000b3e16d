package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (l *leader) raiseFormat(
	ctx context.Context, request *namespacepb.RaiseFormatRequest,
) (*namespacepb.RaiseFormatResponse, error) {
	if !version.Format(request.FormatVersion).IsSupported() {
		return nil, fserr.New(fserr.Invalid, "format_version is %d, expected 1 to %d",
			request.FormatVersion, version.NewestFormat)
	}
	_, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_RaiseFormat{RaiseFormat: request.FormatVersion}})
	return &namespacepb.RaiseFormatResponse{}, err
}
