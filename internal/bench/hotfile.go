package bench

const hotFileSize = 256 * mebibyte

// runHotFile times one cold reader alone, and then all mounts on a second reference.
// Mount 0 writes both, so it is the one reader whose cache may be warm.
func runHotFile(r *runner) error {
	size := scaleSize(hotFileSize, r.options.Scale)
	alone, hot := r.newFile("alone.idx", size), r.newFile("hot.idx", size)
	var before, after storageUsage
	r.summarize = func(report *Report) {
		report.setRatio("time_over_one_reader", report.GetPhase("all_readers").Seconds, report.GetPhase("one_reader").Seconds)
		var total, busiest float64
		for name, servedBytes := range after.servedBytes {
			served := float64(servedBytes - before.servedBytes[name])
			total, busiest = total+served, max(busiest, served)
		}
		report.setRatio("busiest_storage_node_over_mean", busiest*float64(len(after.servedBytes)), total)
		if r.observesStorage() {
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
