package bench

import (
	"fmt"
	"path"

	"golang.org/x/sys/unix"
)

const (
	softwareLookupCount = 30
	softwareReadCount   = 5
	referenceRangeCount = 32
	referenceRangeSize  = 64 * kibibyte

	outputWriteSize = 64 * kibibyte
	outputSyncSize  = 32 * mebibyte
	logAppendCount  = 3
	logLineSize     = 200
)

// job is one task of a wave.
type job struct {
	wave                *wave
	index               int
	inputSize           int64
	reference           file
	readsWholeReference bool
	mapsReference       bool
	publishesDirectory  bool
}

func (j *job) getName() string {
	return fmt.Sprintf("job%06d", j.index)
}

func (j *job) getWorkDirectory() string {
	return fmt.Sprintf("work/%02x/%s", j.index%fanOut, j.getName())
}

func (j *job) newWorkFile(name string, size int64) file {
	return j.wave.newFile(j.getWorkDirectory()+"/"+name, size)
}

func (j *job) getInput() file {
	return j.wave.newFile(fmt.Sprintf("inputs/%02x/%s.fastq", j.index%fanOut, j.getName()), j.inputSize)
}

func (j *job) getInputLink() file {
	return j.getInput().withPath(j.getWorkDirectory() + "/input.fastq")
}

func (j *job) getScript() file   { return j.newWorkFile(".command.sh", 2*kibibyte) }
func (j *job) getLog() file      { return j.newWorkFile(".command.log", logAppendCount*logLineSize) }
func (j *job) getExitCode() file { return j.newWorkFile(".exitcode", 2) }

// getOutputs returns the output and its index before they are published.
func (j *job) getOutputs() []file {
	name := j.getName() + ".bam"
	if j.publishesDirectory {
		name = j.getName() + "/" + name
	}
	return []file{j.newWorkFile(name, j.inputSize*7/10), j.newWorkFile(name+".bai", 4*kibibyte)}
}

func (j *job) getPublishedFiles() []file {
	files := j.getOutputs()
	for index, f := range files {
		files[index].path = runDirectory + f.path[len(j.getWorkDirectory()):]
	}
	return files
}

func (j *job) addPublishedNames(names listing) {
	if j.publishesDirectory {
		names[j.getName()] = true
	} else {
		names.addFiles(j.getPublishedFiles()...)
	}
}

func (j *job) execute(c *client) error {
	return runSteps(
		func() error { return c.verifyFiles(j.getScript()) },
		func() error { return j.loadSoftware(c) },
		func() error { return j.appendToLog(c, 0) },
		func() error { return j.readReference(c) },
		func() error { return c.verifyFiles(j.getInputLink()) },
		func() error { return j.useScratchFiles(c) },
		func() error { return j.appendToLog(c, 1) },
		func() error { return j.writeOutputs(c) },
		func() error { return j.appendToLog(c, 2) },
		func() error { return j.publish(c) },
		func() error { return c.saveFile(j.getExitCode()) },
	)
}

// loadSoftware imitates an interpreter that searches its module path.
func (j *job) loadSoftware(c *client) error {
	random := j.wave.newRandom(j.getName() + " software")
	for index := range softwareLookupCount / 2 {
		module := j.wave.chooseSoftwareFile(c, random)
		if err := c.verifyAbsent(module.path + ".so"); err != nil {
			return err
		}
		if err := c.verifySize(module); err != nil {
			return err
		}
		if index < softwareReadCount {
			if err := c.verifyFiles(module); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *job) readReference(c *client) error {
	if j.readsWholeReference {
		return c.verifyFiles(j.reference)
	}
	reads := randomReads{count: referenceRangeCount, length: referenceRangeSize, useMemory: j.mapsReference}
	return c.verifyRandomRanges(nil, j.reference, reads, j.wave.newRandom(j.getName()+" reference"))
}

func (j *job) useScratchFiles(c *client) error {
	first, second := j.newWorkFile("sort.0.tmp", j.inputSize/2), j.newWorkFile("sort.1.tmp", j.inputSize-j.inputSize/2)
	return runSteps(
		func() error { return c.writeFile(first) },
		func() error { return c.writeFile(second) },
		func() error { return c.verifyFiles(first, second) },
		func() error { return c.unlink(first.path) },
		func() error { return c.unlink(second.path) },
	)
}

func (j *job) writeOutputs(c *client) error {
	outputs := j.getOutputs()
	output := outputs[0]
	if j.publishesDirectory {
		if err := c.makeDirectory(path.Dir(output.path)); err != nil {
			return err
		}
	}
	err := c.withOpenFile(output.path, createFlags, func(d descriptor) error {
		for start := int64(0); start < output.size; start += outputSyncSize {
			err := d.writeRange(output.content, start, min(start+outputSyncSize, output.size), outputWriteSize)
			if err != nil {
				return err
			}
			if err := d.syncData(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.saveFile(outputs[1])
}

func (j *job) appendToLog(c *client, line int64) error {
	log := j.getLog()
	return c.withOpenFile(log.path, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND, func(d descriptor) error {
		return d.writeRange(log.content, line*logLineSize, (line+1)*logLineSize, logLineSize)
	})
}

func (j *job) publish(c *client) error {
	outputs, published := j.getOutputs(), j.getPublishedFiles()
	var err error
	if j.publishesDirectory {
		err = c.rename(path.Dir(outputs[0].path), path.Dir(published[0].path))
	} else if err = c.rename(outputs[0].path, published[0].path); err == nil {
		err = c.rename(outputs[1].path, published[1].path)
	}
	if err == nil {
		j.wave.published.add(j)
	}
	return err
}
