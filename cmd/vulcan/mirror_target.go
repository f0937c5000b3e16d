package main

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

// addTargetFlags adds the flags that every command on a mirror target has.
func addTargetFlags(command *cobra.Command, options *target.Options) {
	flags := command.Flags()
	flags.StringVar(&options.KeyFile, "key-file", "", "the `file` with the target's encryption key")
	flags.StringVar(&options.S3Endpoint, "s3-endpoint", "", "the `URL` of the S3 service (default $AWS_ENDPOINT_URL)")
	flags.Func("rate", "transfer at most this `size` per second, such as 100MiB", func(text string) error {
		byteCount, err := humanize.ParseBytes(text)
		if err != nil || byteCount == 0 || byteCount > math.MaxInt64 {
			return fmt.Errorf("expected a size above 0, such as 100MiB")
		}
		options.BytesPerSecond = int64(byteCount)
		return nil
	})
	_ = command.MarkFlagRequired("key-file")
}
