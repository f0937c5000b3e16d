package statestore

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/pebblepurge"
)

// Purge is pebblepurge.Database.Purge.
func (store *Store) Purge(ctx context.Context) error {
	return pebblepurge.Database{
		DB: store.db, FS: store.options.FS, Directory: store.databaseDirectory, Flush: store.Flush,
	}.Purge(ctx)
}
