package gateway

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// checkParameter refuses a feature that the library would otherwise drop silently, such as encryption.
func checkParameter(name, value string) s3err.S3Error {
	var isUnsupported bool
	switch name = strings.ToLower(name); name {
	case "x-amz-acl":
		isUnsupported = value != "private" && value != "bucket-owner-full-control"
	case "x-amz-bucket-object-lock-enabled":
		isUnsupported = strings.EqualFold(value, "true")
	case "x-amz-tagging", "x-amz-website-redirect-location", "x-amz-write-offset-bytes", "x-amz-rename-source":
		isUnsupported = true
	default:
		isUnsupported = strings.HasPrefix(name, "x-amz-server-side-encryption") ||
			strings.HasPrefix(name, "x-amz-grant-")
	}
	if !isUnsupported || value == "" {
		return nil
	}
	refusal := s3err.GetAPIError(s3err.ErrNotImplemented)
	refusal.Description = fmt.Sprintf("The header %s is not supported.", name)
	return refusal
}

// refuseUnsupportedHeaders also checks the query, into which a presigned URL moves headers.
func refuseUnsupportedHeaders(request fiber.Ctx) error {
	for _, parameters := range []iter.Seq2[[]byte, []byte]{
		request.Request().Header.All(), request.Request().URI().QueryArgs().All(),
	} {
		for name, value := range parameters {
			if refusal := checkParameter(string(name), string(value)); refusal != nil {
				request.Response().Header.SetContentType(fiber.MIMEApplicationXML)
				return request.Status(refusal.StatusCode()).Send(refusal.XMLBody(utils.EnsureRequestIDs(request)))
			}
		}
	}
	return request.Next()
}

// checkFormFields is refuseUnsupportedHeaders for a POST upload, which has some names without their prefix.
func checkFormFields(request context.Context) error {
	form, _ := request.Value(string(utils.ContextKeyObjectPostResult)).(middlewares.PostObjectResult)
	for name, value := range form.Fields {
		if refusal := checkParameter("x-amz-"+strings.TrimPrefix(name, "x-amz-"), value); refusal != nil {
			return refusal
		}
	}
	return nil
}
