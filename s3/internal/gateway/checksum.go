package gateway

import (
	"reflect"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// checksum is the x-amz-checksum of an object or part. The zero value is none.
type checksum struct {
	Algorithm types.ChecksumAlgorithm `json:"algorithm"`
	Type      types.ChecksumType      `json:"type,omitempty"`
	// Value is in base64. A composite one ends with "-" and the number of parts.
	Value string `json:"value,omitempty"`
}

// getChecksumField returns the field for algorithm in the struct at message. Every S3 message has one field per
// algorithm, with the same name.
func getChecksumField(message any, algorithm types.ChecksumAlgorithm) reflect.Value {
	return reflect.ValueOf(message).Elem().FieldByName("Checksum" + string(algorithm))
}

// findChecksum returns the checksum in the struct at message, or one without a value for defaultAlgorithm.
func findChecksum(message any, defaultAlgorithm types.ChecksumAlgorithm) checksum {
	for _, algorithm := range defaultAlgorithm.Values() {
		if field := getChecksumField(message, algorithm); field.IsValid() && !field.IsNil() {
			return checksum{Algorithm: algorithm, Value: field.Elem().String()}
		}
	}
	return checksum{Algorithm: types.ChecksumAlgorithm(strings.ToUpper(string(defaultAlgorithm)))}
}

// storeIn sets the field for c in the struct at message.
func (c checksum) storeIn(message any) {
	if field := getChecksumField(message, c.Algorithm); field.IsValid() && c.Value != "" {
		field.Set(reflect.ValueOf(&c.Value))
	}
}

func (c checksum) getHashType() utils.HashType {
	return utils.HashType(strings.ToLower(string(c.Algorithm)))
}

// verify compares c with the value that a client has sent, if any. That may lack the number of parts.
func (c checksum) verify(expected string) error {
	if digest, _, _ := strings.Cut(c.Value, "-"); expected != "" && expected != c.Value && expected != digest {
		return s3err.GetChecksumBadDigestErr(c.Algorithm)
	}
	return nil
}
