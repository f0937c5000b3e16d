package bench

import "fmt"

const hotFileSize = 256 * mebibyte

// runHotFile times one cold reader alone, and then all mounts on a second reference.
// Mount 0 writes both, so it is the one reader whose cache may be warm.
func runHotFile(r *runner) error {
	size := scaleSize(hotFileSize, r.options.Scale)
	alone, hot := r.newFile("alone.idx", size), r.newFile("hot.idx", size)
	var before, after map[string]StorageUsage
	r.summarize = func(report *Report) {
		report.setRatio("time_over_one_reader", report.GetPhase("all_readers").Seconds, report.GetPhase("one_reader").Seconds)
		var total, busiest float64
		for name, usage := range after {
			served := float64(usage.ServedBytes - before[name].ServedBytes)
			total, busiest = total+served, max(busiest, served)
		}
		report.setRatio("busiest_storage_node_over_mean", busiest*float64(len(after)), total)
		if len(after) > 0 {
			report.setRatio("storage_bytes_over_read_bytes", total, float64(size)*float64(r.mountCount))
		}
	}
	measureReaders := func(name string, f file, readerCount int) error {
		return r.measureBatch(name, readerCount, 1, func(p *phase, c *client, _ int) error {
			return p.timeOperation(size, func() error { return r.getOtherClient(c, 1).verifyFiles(f) })
		})
	}
	return runSteps(
		func() error { return r.setUp(1, func(c *client, _ int) error { return c.saveFile(alone) }) },
		func() error { return r.setUp(1, func(c *client, _ int) error { return c.saveFile(hot) }) },
		func() error { return measureReaders("one_reader", alone, 1) },
		func() (err error) { before, err = r.getStorageUsage(); return err },
		func() error { return measureReaders("all_readers", hot, r.mountCount) },
		func() (err error) { after, err = r.getStorageUsage(); return err },
	)
}

func (r *runner) observesStorage() bool {
	return r.options.Storage != nil && r.isCoordinator()
}

// getStorageUsage returns nothing on a worker that does not observe the storage nodes.
func (r *runner) getStorageUsage() (map[string]StorageUsage, error) {
	if !r.observesStorage() {
		return nil, nil
	}
	usage, err := r.options.Storage.GetUsage(r.ctx)
	if err != nil {
		return nil, fmt.Errorf("read the counters of the storage nodes: %w", err)
	}
	return usage, nil
}
