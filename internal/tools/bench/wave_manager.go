package bench

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"time"
)

const managerPollInterval = 100 * time.Millisecond

// manager is the workflow manager's part of one job.
type manager interface {
	// prepareJob creates the work directory and starts to poll it.
	prepareJob() error
	// finishJob runs after the job's exit. Unless the job has failed, it verifies the results and removes the
	// work directory.
	finishJob(hasFailed bool) error
}

// runJob executes j on worker, between the two steps of its manager.
func (w *wave) runJob(j *job, worker *client) error {
	var m manager = &localManager{job: j, client: w.getOtherClient(worker, 1)}
	if w.remoteManagers != nil {
		m = w.remoteManagers.chooseManager(j)
	}
	if err := m.prepareJob(); err != nil {
		return err
	}
	jobErr := j.execute(worker)
	return cmp.Or(jobErr, m.finishJob(jobErr != nil))
}

// localManager works through a mount of this machine.
type localManager struct {
	job    *job
	client *client
	// exited is closed when the job has exited, and verified receives the outcome of polling and verification.
	exited   chan struct{}
	verified chan error
}

func (m *localManager) prepareJob() error {
	j := m.job
	err := runSteps(
		func() error { return m.client.makeDirectory(j.getWorkDirectory()) },
		func() error { return m.client.writeFile(j.getScript()) },
		func() error { return m.client.makeSymbolicLink("../../../"+j.getInput().path, j.getInputLink().path) },
	)
	if err == nil {
		m.exited, m.verified = make(chan struct{}), make(chan error, 1)
		go func() { m.verified <- runSteps(m.waitForExitCode, m.verifyResults) }()
	}
	return err
}

func (m *localManager) finishJob(hasFailed bool) error {
	close(m.exited)
	if err := <-m.verified; err != nil || hasFailed {
		return err
	}
	j := m.job
	expected := listing{}.addFiles(j.getScript(), j.getInputLink(), j.getLog(), j.getExitCode())
	return m.client.removeVerified(j.getWorkDirectory(), expected)
}

// waitForExitCode polls for a complete .exitcode. The job's exit triggers a last poll at
// once, so the interval does not round job times up, and that poll must succeed.
func (m *localManager) waitForExitCode() error {
	exitCode := m.job.getExitCode()
	ticker := time.NewTicker(managerPollInterval)
	defer ticker.Stop()
	for {
		select {
		case <-m.exited:
			return m.client.verifySize(exitCode)
		case <-ticker.C:
		}
		size, err := m.client.getSize(exitCode.path)
		if size > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
}

func (m *localManager) verifyResults() error {
	j, published := m.job, m.job.getPublishedFiles()
	if err := m.client.verifyFiles(j.getExitCode(), published[0], published[1], j.getLog()); err != nil {
		return err
	}
	if j.publishesDirectory {
		return m.client.verifyListing(path.Dir(published[0].path), listing{}.addFiles(published...))
	}
	return nil
}
