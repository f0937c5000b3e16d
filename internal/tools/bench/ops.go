package bench

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"
)

const (
	partNamespace = "namespace"
	partLargeIO   = "large-io"
	partSmallIO   = "small-io"

	opsJobsPerMount = 8
	// opsFileCount is the number of small files per mount at scale 1.
	opsFileCount  = 1000
	smallFileSize = 4 * kibibyte
)

func runOps(r *runner) error {
	parts := []struct {
		name string
		run  func(*runner) error
	}{{partNamespace, measureNamespace}, {partLargeIO, measureLargeIO}, {partSmallIO, measureSmallIO}}
	for _, part := range parts {
		if !r.options.includesPart(part.name) {
			continue
		}
		if err := part.run(r); err != nil {
			return err
		}
	}
	return nil
}

// namespaceOps measures calls on small files. Each concurrent job has its own directory,
// and visits that directory's files in turn.
type namespaceOps struct {
	*runner
	jobsPerMount, directoryCount, filesPerDirectory int
}

func measureNamespace(r *runner) error {
	o := namespaceOps{runner: r, jobsPerMount: cmp.Or(r.options.JobsPerMount, opsJobsPerMount)}
	o.directoryCount = o.jobsPerMount * r.mountCount
	o.filesPerDirectory = max(1, r.scaleCount(opsFileCount)/o.jobsPerMount)
	return runSteps(o.createDirectories, o.measureCreates, o.measureReads, o.measureRenames, o.measureRemovals)
}

func formatOpsDirectory(directory int) string {
	return fmt.Sprintf("private/%d", directory)
}

// getFile returns a file of a job's directory. Prefixes distinguish the phases' names.
func (o namespaceOps) getFile(prefix string, directory, index int) file {
	return o.newFile(fmt.Sprintf("%s/%s%d", formatOpsDirectory(directory), prefix, index), smallFileSize)
}

func (o namespaceOps) getSharedFile(directory, index int) file {
	return o.newFile(fmt.Sprintf("shared/file%d-%d", directory, index), smallFileSize)
}

func (o namespaceOps) getListing(prefix string, directory int) listing {
	expected := listing{}
	for index := range o.filesPerDirectory {
		expected.addFiles(o.getFile(prefix, directory, index))
	}
	return expected
}

// measureFiles runs a phase with one operation per file. A distance of 0 selects the mount
// that created the file.
func (o namespaceOps) measureFiles(
	name string, distance int, operation func(c *client, directory, index int) error,
) error {
	return o.measureBatch(name, o.directoryCount, o.jobsPerMount, func(p *phase, c *client, directory int) error {
		if distance > 0 {
			c = o.getOtherClient(c, distance)
		}
		for index := 0; index < o.filesPerDirectory && o.ctx.Err() == nil; index++ {
			if err := p.timeOperation(0, func() error { return operation(c, directory, index) }); err != nil {
				return err
			}
		}
		return nil
	})
}

func (o namespaceOps) createDirectories() error {
	if err := o.makeDirectories("private", "shared"); err != nil {
		return err
	}
	return o.setUp(o.directoryCount, func(c *client, directory int) error {
		return c.makeDirectory(formatOpsDirectory(directory))
	})
}

func (o namespaceOps) measureCreates() error {
	return runSteps(
		func() error {
			return o.measureFiles("create", 0, func(c *client, directory, index int) error {
				return c.saveFile(o.getFile("file", directory, index))
			})
		},
		func() error {
			return o.measureFiles("create_shared_directory", 0, func(c *client, directory, index int) error {
				return c.saveFile(o.getSharedFile(directory, index))
			})
		},
	)
}

func (o namespaceOps) measureReads() error {
	return runSteps(
		func() error {
			return o.measureFiles("stat", 1, func(c *client, directory, index int) error {
				return c.verifySize(o.getFile("file", directory, index))
			})
		},
		func() error {
			return o.measureFiles("stat_absent", 1, func(c *client, directory, index int) error {
				return c.verifyAbsent(o.getFile("absent", directory, index).path)
			})
		},
		func() error {
			return o.measureFiles("open", 2, func(c *client, directory, index int) error {
				return c.withOpenFile(o.getFile("file", directory, index).path, unix.O_RDONLY,
					func(descriptor) error { return nil })
			})
		},
		func() error {
			return o.measureFiles("open_read", 3, func(c *client, directory, index int) error {
				return c.verifyFiles(o.getFile("file", directory, index))
			})
		},
		func() error {
			return o.measureEach("readdir", o.directoryCount, o.jobsPerMount, func(c *client, directory int) error {
				return o.getOtherClient(c, 4).verifyListing(formatOpsDirectory(directory),
					o.getListing("file", directory))
			})
		},
		func() error {
			return o.measureEach("ls_l", o.directoryCount, o.jobsPerMount, func(c *client, directory int) error {
				return o.listWithAttributes(o.getOtherClient(c, 5), directory)
			})
		},
	)
}

func (o namespaceOps) listWithAttributes(c *client, directory int) error {
	err := c.verifyListing(formatOpsDirectory(directory), o.getListing("file", directory))
	for index := 0; index < o.filesPerDirectory && err == nil; index++ {
		err = c.verifySize(o.getFile("file", directory, index))
	}
	return err
}

// measureRenames renames the private files in place, and then moves the shared
// directory's files next to them.
func (o namespaceOps) measureRenames() error {
	return runSteps(
		func() error {
			return o.measureFiles("rename", 0, func(c *client, directory, index int) error {
				return c.rename(o.getFile("file", directory, index).path, o.getFile("renamed", directory, index).path)
			})
		},
		func() error {
			return o.measureFiles("rename_across_directories", 0, func(c *client, directory, index int) error {
				return c.rename(o.getSharedFile(directory, index).path, o.getFile("moved", directory, index).path)
			})
		},
		func() error {
			return o.verify(o.directoryCount, func(c *client, directory int) (err error) {
				for index := 0; index < o.filesPerDirectory && err == nil; index++ {
					err = o.getOtherClient(c, 1).verifyFiles(
						o.getFile("file", directory, index).withPath(o.getFile("renamed", directory, index).path),
						o.getSharedFile(directory, index).withPath(o.getFile("moved", directory, index).path))
				}
				return err
			})
		},
	)
}

func (o namespaceOps) measureRemovals() error {
	return runSteps(
		func() error {
			return o.measureFiles("mkdir", 0, func(c *client, directory, index int) error {
				return c.makeDirectory(o.getFile("directory", directory, index).path)
			})
		},
		func() error {
			return o.measureFiles("rmdir", 0, func(c *client, directory, index int) error {
				return c.removeDirectory(o.getFile("directory", directory, index).path)
			})
		},
		func() error {
			return o.measureFiles("unlink", 0, func(c *client, directory, index int) error {
				return c.unlink(o.getFile("moved", directory, index).path)
			})
		},
		func() error {
			return o.measureEach("rm_rf", o.directoryCount, o.jobsPerMount, func(c *client, directory int) error {
				return o.getOtherClient(c, 1).removeVerified(formatOpsDirectory(directory),
					o.getListing("renamed", directory))
			})
		},
		func() error {
			return o.verify(1, func(c *client, _ int) error {
				return cmp.Or(c.verifyListing("private", nil), c.verifyListing("shared", nil))
			})
		},
	)
}
