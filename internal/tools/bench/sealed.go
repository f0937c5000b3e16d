package bench

import (
	"context"
	"path/filepath"

	"github.com/vulcan-fs/vulcan/internal/daemon/selfservice"
)

// sealTrees seals directories through a mount if Options.IsSealed is set.
func (r *runner) sealTrees(directories ...string) error {
	return r.changeSeals(directories, func(ctx context.Context, path string) error {
		_, err := selfservice.Client{}.Seal(ctx, path)
		return err
	})
}

// unsealTrees undoes sealTrees.
func (r *runner) unsealTrees(directories ...string) error {
	return r.changeSeals(directories, selfservice.Client{}.Unseal)
}

func (r *runner) changeSeals(directories []string, change func(ctx context.Context, path string) error) error {
	if !r.options.IsSealed {
		return nil
	}
	return r.setUp(len(directories), func(c *client, index int) error {
		return change(r.ctx, filepath.Join(c.root, directories[index]))
	})
}
