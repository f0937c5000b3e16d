package testbed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const statusTimeout = 5 * time.Second

// GetStatus returns the output of "vulcan status", healthy or not. It is safe for concurrent use.
func (t *Testbed) GetStatus(ctx context.Context) (*controlpb.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	output, exitErr := t.NewCommand(ctx, "status", "--json", "--wait", "0s").Output()
	status := new(controlpb.Status)
	if err := protojson.Unmarshal(output, status); err != nil {
		return nil, fmt.Errorf("vulcan status: %w", errors.Join(exitErr, err))
	}
	return status, nil
}
