package controlpb

import "time"

// MinSlowLatency is the duration below which no probe in a StorageReport counts as slow.
const MinSlowLatency = 200 * time.Millisecond
