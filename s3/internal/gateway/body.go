package gateway

import (
	"crypto/md5"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// maxDiscardedBytes exceeds the largest put or part, with the signatures of its chunks.
const maxDiscardedBytes = 6 << 30

// requestBody is the payload of a put or a part.
type requestBody struct {
	// reader verifies the signature, Content-MD5 and a trailing checksum, and reports a mismatch in place of EOF.
	reader io.Reader
	length *int64
	// expected has a value if a header gave one. The library does not verify that.
	expected checksum
}

// Read makes every failure an S3 error, so that none is taken for the cluster's.
func (r requestBody) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if _, isConverted := errors.AsType[s3err.S3Error](err); err != nil && !isConverted &&
		err != io.EOF { //nolint:errorlint // Only the bare value is the end of a stream.
		err = s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return count, err
}

// copyTo reads the body to its end, verifies it, and returns its ETag and checksum.
func (r requestBody) copyTo(destination io.Writer) (record, error) {
	result, count, err := copyAndHash(destination, r, r.expected.Algorithm)
	if err != nil {
		return record{}, err
	}
	if _, isChunked := r.reader.(middlewares.ChecksumReader); isChunked && count != aws.ToInt64(r.length) {
		return record{}, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return result, result.Checksum.verify(r.expected.Value)
}

// discardUnreadBody reads the rest of a user's refused upload. The library reads only 256 KiB of it, and then closes
// the connection, whose reset can reach the client in place of the error.
func discardUnreadBody(request fiber.Ctx) error {
	err := request.Next()
	body, isStreamed := utils.ContextKeyBodyStream.Get(request).(io.Reader)
	isRefused := err != nil || request.Response().StatusCode() >= fiber.StatusBadRequest
	if isRefused && isStreamed && request.Request().BodyStream() != nil && utils.ContextKeySignature.IsSet(request) &&
		request.Request().Header.ContentLength() <= maxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, body, maxDiscardedBytes)
	}
	return err
}

// copyAndHash returns the ETag of source and, unless algorithm is empty, its checksum.
func copyAndHash(
	destination io.Writer, source io.Reader, algorithm types.ChecksumAlgorithm,
) (result record, count int64, err error) {
	md5Hash := md5.New()
	writers := []io.Writer{md5Hash, destination}
	var checksumHash hash.Hash
	if algorithm != "" {
		result.Checksum = checksum{Algorithm: algorithm, Type: types.ChecksumTypeFullObject}
		if checksumHash, err = utils.NewHash(result.Checksum.getHashType()); err != nil {
			return record{}, 0, s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
		}
		writers = append(writers, checksumHash)
	}
	count, err = copyPipelined(source, writers...)
	if result.ETag = fmt.Sprintf(`"%x"`, md5Hash.Sum(nil)); checksumHash != nil {
		result.Checksum.Value = utils.Base64SumString(checksumHash.Sum(nil))
	}
	return result, count, err
}
