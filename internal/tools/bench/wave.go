package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"path"
	"sync"
)

const (
	waveJobCount     = 2000
	waveJobsPerMount = 16

	softwareFileCount = 300
	softwareDepth     = 6
	fanOut            = 256 // subdirectories of work/ and inputs/

	medianInputSize = 128 * kibibyte
	meanInputSize   = 768 * kibibyte
	maxInputSize    = 96 * mebibyte

	runDirectory = "run"
)

var referenceSizes = []int64{256 * mebibyte, 64 * mebibyte, 16 * mebibyte}

// wave is the plan of a pipeline wave. Every worker derives the same plan from the seed.
// Software file i and reference i are written through mount i % mountCount, and jobs on
// that mount do not read them, so all client caches start cold.
type wave struct {
	*runner
	software   []file
	references []file
	jobs       []*job

	published   publicationLog
	completions completionLog
	// remoteManagers is nil if each job's manager runs on the job's machine.
	remoteManagers *managerNetwork
}

func newWave(r *runner, scale float64, jobCount int) *wave {
	w := &wave{runner: r}
	random := r.newRandom("wave")
	for index := range softwareFileCount {
		directory := formatSoftwareDirectory(index, softwareDepth-1)
		w.software = append(w.software,
			r.newFile(fmt.Sprintf("%s/module%d.py", directory, index), 512+random.Int64N(16*kibibyte)))
	}
	for index, size := range referenceSizes {
		w.references = append(w.references,
			r.newFile(fmt.Sprintf("references/genome%d.idx", index), scaleSize(size, scale)))
	}
	// Shuffled ranks instead of independent draws give every seed the same mix of jobs.
	jobCount = cmp.Or(jobCount, max(1, int(math.Round(waveJobCount*scale))))
	sizeRanks, readRanks, publishRanks := random.Perm(jobCount), random.Perm(jobCount), random.Perm(jobCount)
	toQuantile := func(rank int) float64 { return (float64(rank) + 0.5) / float64(jobCount) }
	for index := range jobCount {
		w.jobs = append(w.jobs, &job{
			wave:                w,
			index:               index,
			inputSize:           computeInputSize(toQuantile(sizeRanks[index])),
			reference:           w.chooseReference(index%r.mountCount, toQuantile(readRanks[index])),
			readsWholeReference: readRanks[index]%8 == 0,
			mapsReference:       readRanks[index]/8%2 == 0,
			publishesDirectory:  publishRanks[index]%4 == 0,
		})
	}
	return w
}

// formatSoftwareDirectory returns the ancestor at the given depth of software file index.
// The directories form a binary tree.
func formatSoftwareDirectory(index, depth int) string {
	directory := "software"
	for level := range depth {
		directory += fmt.Sprintf("/package%d", index>>level&1)
	}
	return directory
}

// computeInputSize is the quantile function of the log-normal input sizes.
func computeInputSize(quantile float64) int64 {
	sigma := math.Sqrt(2 * math.Log(meanInputSize/medianInputSize))
	size := medianInputSize * math.Exp(sigma*math.Sqrt2*math.Erfinv(2*quantile-1))
	return min(max(int64(size), 16), maxInputSize)
}

func (w *wave) isWriter(mountIndex, fileIndex int) bool {
	return w.mountCount > 1 && fileIndex%w.mountCount == mountIndex
}

// chooseReference is the quantile function of Zipf popularity over the references that
// the mount did not write.
func (w *wave) chooseReference(mountIndex int, quantile float64) file {
	weights := make([]float64, len(w.references))
	var total float64
	for index := range weights {
		if !w.isWriter(mountIndex, index) {
			weights[index] = 1 / float64(index+1)
		}
		total += weights[index]
	}
	index := 0
	for remainder := quantile * total; remainder >= weights[index]; index++ {
		remainder -= weights[index]
	}
	return w.references[index]
}

func (w *wave) chooseSoftwareFile(c *client, random *rand.Rand) file {
	for {
		if index := random.IntN(len(w.software)); !w.isWriter(c.mountIndex, index) {
			return w.software[index]
		}
	}
}

func runWave(r *runner) error {
	w := newWave(r, r.options.Scale, r.options.JobCount)
	if err := runSteps(w.createFiles, func() error { return r.sealTrees("software", "references") }); err != nil {
		return err
	}
	if len(r.options.ManagerAddresses) > 0 {
		network, err := startManagerNetwork(w)
		if err != nil {
			return err
		}
		defer network.close()
		w.remoteManagers = network
	}
	sequencers := w.newSequencers()
	jobPhase, sequencerPhase, listingPhase :=
		r.recorder.addPhase("wave"), r.recorder.addPhase("sequencer"), r.recorder.addPhase("listing")

	ctx, stopBackground := context.WithCancel(r.ctx)
	var background sync.WaitGroup
	err := r.measure(func() error {
		for _, s := range sequencers {
			background.Go(func() { r.recorder.recordFailure(s.streamFiles(ctx, sequencerPhase)) })
		}
		if r.isCoordinator() {
			background.Go(func() { r.recorder.recordFailure(w.watchRunDirectory(ctx, listingPhase)) })
		}
		return r.forEach("wave", len(w.jobs), cmp.Or(r.options.JobsPerMount, waveJobsPerMount),
			func(c *client, index int) error {
				err := jobPhase.timeOperation(0, func() error { return w.runJob(w.jobs[index], c) })
				if err == nil {
					w.completions.recordCompletion()
				}
				r.recorder.recordFailure(err)
				return nil
			})
	}, jobPhase, sequencerPhase, listingPhase)
	stopBackground()
	background.Wait()
	if err != nil {
		return err
	}
	for _, s := range sequencers {
		r.recorder.recordFailure(r.getOtherClient(s.client, 1).verifyFiles(s.saved...))
	}
	return runSteps(w.gatherRates, w.verifyDirectories, func() error { return r.unsealTrees("software", "references") })
}

// gatherRates sets the figures of the report.
func (w *wave) gatherRates() error {
	midRunRates, err := gather(w.workers, w.completions.computeMidRunRate())
	w.summarize = func(report *Report) {
		report.Figures["jobs_per_hour"] = 3600 * report.GetPhase("wave").RatePerSecond
		report.Figures["mid_run_jobs_per_hour"] = computeSum(midRunRates)
	}
	return err
}

func (w *wave) countBuckets() int {
	return min(fanOut, len(w.jobs))
}

func (w *wave) createFiles() error {
	if err := w.makeDirectories("software", "references", "inputs", "work", "sequencers", runDirectory); err != nil {
		return err
	}
	for depth := 1; depth < softwareDepth; depth++ {
		err := w.setUp(1<<depth, func(c *client, index int) error {
			return c.makeDirectory(formatSoftwareDirectory(index, depth))
		})
		if err != nil {
			return err
		}
	}
	saveFiles := func(files []file) error {
		return w.setUp(len(files), func(c *client, index int) error { return c.saveFile(files[index]) })
	}
	return runSteps(
		func() error {
			return w.setUp(w.countBuckets(), func(c *client, index int) error {
				if err := c.makeDirectory(path.Dir(w.jobs[index].getInput().path)); err != nil {
					return err
				}
				return c.makeDirectory(path.Dir(w.jobs[index].getWorkDirectory()))
			})
		},
		func() error { return saveFiles(w.software) },
		func() error { return saveFiles(w.references) },
		func() error {
			return w.setUp(len(w.jobs), func(c *client, index int) error {
				if len(w.options.ManagerAddresses) > 0 { // The previous worker writes a job's input.
					index = (index + len(w.clients)) % len(w.jobs)
				}
				return w.getOtherClient(c, 2).saveFile(w.jobs[index].getInput())
			})
		},
	)
}

// getRunListing returns the entries of the run directory once every job has published.
func (w *wave) getRunListing() listing {
	expected := listing{}
	for _, j := range w.jobs {
		j.addPublishedNames(expected)
	}
	return expected
}

// verifyDirectories checks that everything is published and no work directory remains.
func (w *wave) verifyDirectories() error {
	return w.verify(w.countBuckets(), func(c *client, index int) error {
		if index == 0 {
			if err := c.verifyListing(runDirectory, w.getRunListing()); err != nil {
				return err
			}
		}
		return c.verifyListing(path.Dir(w.jobs[index].getWorkDirectory()), nil)
	})
}

// checkWave reads the software, references, inputs and outputs that a kept wave saved.
func checkWave(r *runner) error {
	var kept parameters
	if err := r.workers.read(parametersName, &kept); err != nil {
		return fmt.Errorf("find a wave that ran with this seed and kept its files: %w", err)
	}
	w := newWave(r, kept.Scale, kept.JobCount)
	files := append(w.software, w.references...)
	for _, j := range w.jobs {
		files = append(append(files, j.getInput()), j.getPublishedFiles()...)
	}
	err := r.measureBatch("check", len(files), untimedJobsPerMount, func(p *phase, c *client, index int) error {
		return p.timeOperation(files[index].size, func() error { return c.verifyFiles(files[index]) })
	})
	if err != nil {
		return err
	}
	return w.verifyDirectories()
}
