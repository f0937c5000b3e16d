package bench

const hotFileSize = 256 * mebibyte

// runHotFile times one cold reader alone, and then all mounts on a second reference.
// Mount 0 writes both, so it is the one reader whose cache may be warm.
func runHotFile(r *runner) error {
	size := scaleSize(hotFileSize, r.options.Scale)
	alone, hot := r.newFile("alone.idx", size), r.newFile("hot.idx", size)
	var load storageLoad
	r.summarize = func(report *Report) {
		seconds := report.GetPhase("all_readers").Seconds
		report.setRatio("time_over_one_reader", seconds, report.GetPhase("one_reader").Seconds)
		if r.observesStorage() {
			load.setFigures(report, seconds, float64(size)*float64(r.mountCount))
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
		func() (err error) {
			load, err = r.observeStorageLoad(func() error { return measureReaders("all_readers", hot, r.mountCount) })
			return err
		},
	)
}
