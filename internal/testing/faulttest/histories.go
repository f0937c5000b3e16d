package faulttest

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/workload"
)

func writeHistory(path string, write func(*history.Writer) error) error {
	writer, err := history.NewWriter(path)
	if err != nil {
		return err
	}
	err = write(writer)
	return errors.Join(err, writer.Close())
}

// RecordHistory runs the workload until ctx ends, and writes its history to outputPath.
func RecordHistory(ctx context.Context, options workload.Options, outputPath string) error {
	return writeHistory(outputPath, func(writer *history.Writer) error { return workload.Record(ctx, options, writer) })
}

// AuditHistories reads the final state of the objects in the histories at paths, and writes
// the history of those reads to outputPath.
func AuditHistories(ctx context.Context, options workload.Options, paths []string, outputPath string) error {
	recorded, err := history.Load(paths...)
	if err != nil {
		return err
	}
	return writeHistory(outputPath, func(writer *history.Writer) error {
		return workload.Audit(ctx, options, recorded, writer)
	})
}

// CheckHistories merges and checks the histories at paths, and prints the result.
// A violation is an error.
func CheckHistories(paths []string, clockError time.Duration, output io.Writer) (*history.Result, error) {
	operations, err := history.Load(paths...)
	if err != nil {
		return nil, err
	}
	result := history.Check(operations, clockError)
	result.WriteText(output)
	return result, result.Err()
}
