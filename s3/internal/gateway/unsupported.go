package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// The library ignores the parameters and headers that it does not know. It would take a newer operation for a put,
// a delete or a get of its key, so this file lists what the gateway understands, and refuses the rest.

const amazonPrefix = "x-amz-"

var (
	// changeParameters has the query parameters of the methods that change a bucket.
	changeParameters = map[string][]string{
		fiber.MethodPut:    {"partNumber", "uploadId"},
		fiber.MethodPost:   {"delete", "uploadId", "uploads"},
		fiber.MethodDelete: {"uploadId", "versionId"},
	}
	readParameters = strings.Fields(`acl attributes bucket-region continuation-token cors delimiter encoding-type
		fetch-owner key-marker list-type location marker max-buckets max-keys max-parts max-uploads object-lock
		part-number-marker partNumber policy prefix start-after tagging upload-id-marker uploadId uploads
		version-id-marker versionId versioning versions`)
	// The library refuses a signature of version 2 with a message of its own.
	signatureV2Parameters = []string{"AWSAccessKeyId", "Expires", "Signature"}

	// neutralFields are the x-amz-* names that authenticate a request, describe its client or have no effect.
	neutralFields = strings.Fields(`algorithm api-version bypass-governance-retention cf-id content-sha256 credential
		date expected-bucket-owner expires object-ownership request-payer sdk-checksum-algorithm security-token
		signature signedheaders source-expected-bucket-owner storage-class user-agent`)
	// headerFields are the x-amz-* names that apply only as headers.
	headerFields = strings.Fields(`copy-source copy-source-if-match copy-source-if-modified-since
		copy-source-if-none-match copy-source-if-unmodified-since copy-source-range decoded-content-length
		if-match-initiated-time if-match-last-modified-time if-match-size metadata-directive mp-object-size
		tagging-directive trailer`)
)

// isSupportedField reports whether the header, query parameter or form field x-amz-NAME applies to a change.
func isSupportedField(name, value string, isHeader bool) bool {
	switch name {
	case "acl":
		return value == "" || value == "private" || value == "bucket-owner-full-control"
	case "bucket-object-lock-enabled":
		return !strings.EqualFold(value, "true")
	}
	return value == "" || strings.HasPrefix(name, "meta-") || strings.HasPrefix(name, "checksum-") ||
		slices.Contains(neutralFields, name) || isHeader && slices.Contains(headerFields, name)
}

func newRefusal(kind, name string) s3err.S3Error {
	refusal := s3err.GetAPIError(s3err.ErrNotImplemented)
	refusal.Description = fmt.Sprintf("The %s %q is not supported in this request.", kind, name)
	return refusal
}

// isSupportedAmazonName reports true also for a name without amazonPrefix.
func isSupportedAmazonName(method, name, value string, isHeader bool) bool {
	field, hasPrefix := strings.CutPrefix(strings.ToLower(name), amazonPrefix)
	if _, isChange := changeParameters[method]; !isChange {
		return !hasPrefix || value == "" || !strings.HasPrefix(field, "server-side-encryption")
	}
	return !hasPrefix || isSupportedField(field, value, isHeader)
}

func isSupportedParameter(method, name, value string) bool {
	known, isChange := changeParameters[method]
	switch {
	case strings.HasPrefix(strings.ToLower(name), "x-"): // S3 leaves these to clients, except x-amz-*.
		return isSupportedAmazonName(method, name, value, false)
	case isChange:
		return slices.Contains(known, name) || slices.Contains(signatureV2Parameters, name)
	default: // An operation's name has no value. Browsers add parameters with one to defeat caches.
		return value != "" || slices.Contains(readParameters, name) || strings.HasPrefix(name, "response-")
	}
}

func findUnsupportedFeature(request fiber.Ctx) s3err.S3Error {
	for name, value := range request.Request().Header.All() {
		if !isSupportedAmazonName(request.Method(), string(name), string(value), true) {
			return newRefusal("header", strings.ToLower(string(name)))
		}
	}
	for name, value := range request.Request().URI().QueryArgs().All() {
		if len(name) > 0 && !isSupportedParameter(request.Method(), string(name), string(value)) {
			return newRefusal("query parameter", string(name))
		}
	}
	return nil
}

func refuseUnsupportedFeatures(request fiber.Ctx) error {
	if refusal := findUnsupportedFeature(request); refusal != nil {
		request.Response().Header.SetContentType(fiber.MIMEApplicationXML)
		return request.Status(refusal.StatusCode()).Send(refusal.XMLBody(utils.EnsureRequestIDs(request)))
	}
	return request.Next()
}

// checkFormFields is refuseUnsupportedFeatures for a POST upload, which has two names without their prefix.
func checkFormFields(request context.Context) error {
	form, _ := request.Value(string(utils.ContextKeyObjectPostResult)).(middlewares.PostObjectResult)
	for name, value := range form.Fields {
		field, hasPrefix := strings.CutPrefix(strings.ToLower(name), amazonPrefix)
		if (hasPrefix || field == "acl" || field == "tagging") && !isSupportedField(field, value, false) {
			return newRefusal("form field", name)
		}
	}
	return nil
}
