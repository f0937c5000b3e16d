package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/mirror/target"
)

// addTargetFlags adds the flags that every command on a mirror target has.
func addTargetFlags(command *cobra.Command, options *target.Options) {
	flags := command.Flags()
	flags.StringVar(&options.KeyFile, "key-file", "", "the `file` with the target's encryption key")
	flags.StringVar(&options.S3Endpoint, "s3-endpoint", "", "the `URL` of the S3 service (default $AWS_ENDPOINT_URL)")
	flags.Func("rate", "transfer at most this `size` per second, such as 100MiB", func(text string) error {
		var size config.ByteSize
		if err := size.Set(text); err != nil {
			return err
		} else if size.Bytes == 0 {
			return errors.New("expected a size above 0, such as 100MiB")
		}
		options.BytesPerSecond = size.Bytes
		return nil
	})
	_ = command.MarkFlagRequired("key-file")
}
