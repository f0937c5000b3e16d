package bench

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

const (
	sourceModuleCount = 3000
	modulesPerPackage = 20
	packagesPerGroup  = 12
	// importStride makes the import load one module in this many.
	importStride = 4
)

// singleCaller times common tools, one at a time, on a tree of Python modules.
type singleCaller struct {
	*runner
	moduleCount int
}

func runSingleCaller(r *runner) error {
	if r.options.WorkerCount > 1 {
		return errors.New("the workload runs on one worker")
	}
	s := &singleCaller{runner: r, moduleCount: r.scaleCount(sourceModuleCount)}
	archive, err := s.buildArchive()
	if err != nil {
		return err
	}
	writer := r.clients[0]
	reader, importer := r.getOtherClient(writer, 1), r.getOtherClient(writer, 2)
	moduleCount, importedCount := fmt.Sprint(s.moduleCount), fmt.Sprint((s.moduleCount+importStride-1)/importStride)
	const git = "git -C tree -c user.name=bench -c user.email=bench@localhost -c gc.auto=0 "
	// A step without a name is not timed.
	steps := []struct {
		name             string
		client           *client
		script, expected string
	}{
		{"tar_x", writer, "tar xv | grep -c module", moduleCount},
		{"du", reader, "du -a tree | grep -c module", moduleCount},
		{"ls_l", reader, "ls -lR tree | grep -c module", moduleCount},
		{"cold_import", importer, "python3 -B tree/main.py", importedCount},
		{"warm_import", importer, "python3 -B tree/main.py", importedCount},
		{"link_install", writer, "cp -alv tree environment | grep -c module", moduleCount},
		{"", importer, "python3 -B environment/main.py", importedCount},
		{"warm_linked_import", importer, "python3 -B environment/main.py", importedCount},
		{"", writer, git + "init -q && " + git + "add . && " + git + "commit -qm tree && echo >>tree/main.py", ""},
		{"git_status", writer, git + "status --porcelain", "M main.py"},
		{"rm_r", writer, "rm -rv environment | grep -c module", moduleCount},
	}
	for _, step := range steps {
		run := func(*client, int) error { return s.runScript(step.client, step.script, archive, step.expected) }
		measure := func() error { return r.measureEach(step.name, 1, 1, run) }
		switch step.name {
		case "":
			err = r.setUp(1, run)
		case "cold_import":
			err = runSteps(func() error { return r.sealTrees("tree") }, measure)
		case "warm_import":
			err = runSteps(measure, func() error { return r.unsealTrees("tree") })
		default:
			err = measure()
		}
		if err != nil {
			return err
		}
		archive = nil // Only the first step reads its input.
	}
	return nil
}

func (s *singleCaller) runScript(c *client, script string, input []byte, expected string) error {
	command := exec.CommandContext(s.ctx, "bash", "-o", "pipefail", "-c", script)
	command.Dir, command.Stdin = c.root, bytes.NewReader(input)
	// With --user, git may not search root's home directory for its ignore file.
	command.Env = append(os.Environ(), "LC_ALL=C", "GIT_CONFIG_GLOBAL=/dev/null", "XDG_CONFIG_HOME=/dev/null")
	start := time.Now()
	output, err := command.CombinedOutput()
	s.recorder.recordCall("command", script, start)
	if err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	if actual := strings.TrimSpace(string(output)); actual != expected {
		return newWrongAnswer("%s printed %q, expected %q", script, actual, expected)
	}
	return nil
}

// buildArchive returns a tar archive of the modules and of main.py, which imports some of them and prints how many
// have the right value.
func (s *singleCaller) buildArchive() ([]byte, error) {
	var encoded bytes.Buffer
	var err error
	archive, random := tar.NewWriter(&encoded), s.newRandom("tree")
	addFile := func(path, text string) {
		header := &tar.Header{
			Name: "tree/" + path, Mode: 0o644, Size: int64(len(text)), ModTime: time.Unix(1_700_000_000, 0),
			Uid: os.Getuid(), Gid: os.Getgid(),
		}
		headerErr := archive.WriteHeader(header)
		_, writeErr := archive.Write([]byte(text))
		err = errors.Join(err, headerErr, writeErr)
	}
	var program strings.Builder
	program.WriteString("count = 0\n")
	for index := range s.moduleCount {
		packageIndex := index / modulesPerPackage
		directory := fmt.Sprintf("group%d/package%d", packageIndex/packagesPerGroup, packageIndex)
		if index%modulesPerPackage == 0 {
			addFile(directory+"/__init__.py", "")
		}
		name, value := fmt.Sprintf("%s/module%d", directory, index), random.Uint64()
		addFile(name+".py",
			strings.Repeat(fmt.Sprintf("# %d\n", value), random.IntN(400))+fmt.Sprintln("VALUE =", value))
		if index%importStride == 0 {
			fmt.Fprintf(&program, "from %s import VALUE\ncount += VALUE == %d\n",
				strings.ReplaceAll(name, "/", "."), value)
		}
	}
	addFile("main.py", program.String()+"print(count)\n")
	err = errors.Join(err, archive.Close())
	return encoded.Bytes(), err
}
