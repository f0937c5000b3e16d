package bench

import (
	"cmp"
	"fmt"
	"path"
)

const (
	partCreate          = "create"
	partRename          = "rename"
	partDirectoryRename = "directory-rename"

	hotDirectoryJobCount  = 3000
	filesPerPublication   = 3
	controlDirectoryCount = 256
)

// publication is one phase of hotdir: all jobs start at once, save their files and publish
// them into targetCount directories.
type publication struct {
	*runner
	name        string
	form        string
	jobCount    int
	targetCount int
}

func runHotDirectory(r *runner) error {
	jobCount := cmp.Or(r.options.JobCount, r.scaleCount(hotDirectoryJobCount))
	forms := []string{partCreate, partRename, partDirectoryRename}
	r.summarize = func(report *Report) {
		for _, form := range forms {
			report.setRatio(form+"_rate_over_control",
				report.GetPhase(form).RatePerSecond, report.GetPhase(form+"_control").RatePerSecond)
		}
	}
	for _, form := range forms {
		if !r.options.includesPart(form) {
			continue
		}
		hot := publication{r, form, form, jobCount, 1}
		control := publication{r, form + "_control", form, jobCount, min(controlDirectoryCount, jobCount)}
		if err := runSteps(hot.run, control.run); err != nil {
			return err
		}
	}
	return nil
}

func (p publication) getTarget(job int) string {
	return fmt.Sprintf("%s/run%d", p.name, job%p.targetCount)
}

func (p publication) getWorkDirectory(job int) string {
	return fmt.Sprintf("%s/work%d/job%d", p.name, job%controlDirectoryCount, job)
}

// getFiles returns a job's files where they are published.
func (p publication) getFiles(job int) []file {
	directory := p.getTarget(job)
	if p.form == partDirectoryRename {
		directory += "/" + path.Base(p.getWorkDirectory(job))
	}
	files := make([]file, filesPerPublication)
	for index := range files {
		files[index] = p.newFile(fmt.Sprintf("%s/job%d-%d", directory, job, index), smallFileSize)
	}
	return files
}

func (p publication) run() error {
	makeEach := func(count int, getPath func(job int) string) func() error {
		return func() error {
			return p.setUp(count, func(c *client, job int) error { return c.makeDirectory(getPath(job)) })
		}
	}
	workDirectoryCount := p.jobCount
	if p.form == partCreate {
		workDirectoryCount = 0
	}
	return runSteps(
		func() error { return p.makeDirectories(p.name) },
		makeEach(p.targetCount, p.getTarget),
		makeEach(min(controlDirectoryCount, workDirectoryCount), func(job int) string {
			return path.Dir(p.getWorkDirectory(job))
		}),
		makeEach(workDirectoryCount, p.getWorkDirectory),
		func() error { return p.measureEach(p.name, p.jobCount, p.jobCount, p.publish) },
		func() error { return p.verify(p.targetCount, p.verifyTarget) },
		func() error {
			return p.verify(p.jobCount, func(c *client, job int) error {
				return p.getOtherClient(c, 1).verifyFiles(p.getFiles(job)...)
			})
		},
	)
}

func (p publication) publish(c *client, job int) error {
	files := p.getFiles(job)
	getSavedPath := func(f file) string {
		if p.form == partCreate {
			return f.path
		}
		return p.getWorkDirectory(job) + "/" + path.Base(f.path)
	}
	for _, f := range files {
		if err := c.saveFile(f.withPath(getSavedPath(f))); err != nil {
			return err
		}
	}
	switch p.form {
	case partRename:
		for _, f := range files {
			if err := c.rename(getSavedPath(f), f.path); err != nil {
				return err
			}
		}
	case partDirectoryRename:
		return c.rename(p.getWorkDirectory(job), path.Dir(files[0].path))
	}
	return nil
}

func (p publication) verifyTarget(c *client, target int) error {
	expected := listing{}
	for job := target; job < p.jobCount; job += p.targetCount {
		if p.form == partDirectoryRename {
			expected[path.Base(p.getWorkDirectory(job))] = true
		} else {
			expected.addFiles(p.getFiles(job)...)
		}
	}
	return c.verifyListing(p.getTarget(target), expected)
}
