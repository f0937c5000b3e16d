package gateway

import (
	"context"
	"maps"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"
)

// A presigned URL can have its x-amz-* headers in the query, where the library does not read them.

// emptyBodyCRC32 is what a client signs by default when it presigns a put whose body it does not have.
const emptyBodyCRC32 = "AAAAAA=="

func getQuery(request context.Context) *fasthttp.Args {
	return request.(*fasthttp.RequestCtx).QueryArgs()
}

// listQueryFields returns the query parameters whose names begin with prefix, by the lower-case rest of their names.
func listQueryFields(request context.Context, prefix string) map[string]string {
	fields := make(map[string]string)
	for name, value := range getQuery(request).All() {
		if field, hasPrefix := strings.CutPrefix(strings.ToLower(string(name)), prefix); hasPrefix {
			fields[field] = string(value)
		}
	}
	return fields
}

// mergeQueryMetadata returns the user metadata of the headers and the query.
func mergeQueryMetadata(request context.Context, metadata map[string]string) map[string]string {
	merged := listQueryFields(request, amazonPrefix+"meta-")
	maps.Copy(merged, metadata)
	return merged
}

// applyQueryChecksum stores the query's checksum in the struct at message.
func applyQueryChecksum(request context.Context, message any) {
	for name, value := range listQueryFields(request, amazonPrefix+"checksum-") {
		found := checksum{Algorithm: types.ChecksumAlgorithm(strings.ToUpper(name)), Value: value}
		if found != (checksum{Algorithm: types.ChecksumAlgorithmCrc32, Value: emptyBodyCRC32}) {
			found.storeIn(message)
		}
	}
}
