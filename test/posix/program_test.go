package posix

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"
)

// bowtie2Examples is the data of Debian's bowtie2-examples package.
const bowtie2Examples = "/usr/share/doc/bowtie2/examples"

func TestGoFusePosixtest(t *testing.T) {
	cluster := startCluster(t)
	excludedReasons := map[string]string{
		"FcntlFlockLocksFile": "expects two fcntl locks of one process to conflict, which POSIX forbids",
		"Tmpfile":             "O_TMPFILE is not supported",
	}
	for _, name := range slices.Sorted(maps.Keys(posixtest.All)) {
		if reason, isExcluded := excludedReasons[name]; isExcluded {
			t.Logf("%s is excluded: %s", name, reason)
			continue
		}
		t.Run(name, func(t *testing.T) { posixtest.All[name](t, newFixture(t, cluster).a) })
	}
}

// TestPrograms runs unmodified programs, and checks their results through the
// other mount.
func TestPrograms(t *testing.T) {
	runCases(t, startCluster(t),
		testFioVerifies,
		testGitCloneAndFsck,
		testTarPreservesEverything,
		testSecondRsyncCopiesNothing,
		testBowtie2MatchesLocalRun,
		testSnakemakeAlternatesMounts,
	)
}

func testFioVerifies(t *testing.T, f fixture) {
	requirePrograms(t, "fio")
	const command = `fio --size=8m --verify=crc32c --verify_state_save=0 --verify_fatal=1 "$@" \
		--name=sequential --rw=write --bs=1m \
		--name=random --rw=randwrite --bs=16k --fsync=64 \
		--name=mapped --rw=randwrite --bs=64k --ioengine=mmap \
		--name=direct --rw=randwrite --bs=64k --direct=1`
	runShell(t, f.a, command)
	runShell(t, f.b, command, "--verify_only")
}

// makeSourceTree returns a local directory with every common kind of entry.
func makeSourceTree(t *testing.T) string {
	directory := t.TempDir()
	runShell(t, directory, `
		mkdir -p tree/deep/er tree/empty && cd tree
		for i in $(seq 30); do head -c $((i * 3000)) /dev/urandom > deep/$i; done
		ln deep/1 deep/er/hard; ln -s ../2 deep/er/symbolic; : > zero
		chmod 750 deep/3 deep/er; chmod 400 deep/4
		touch -d '2001-02-03 04:05:06.789' deep/5 deep/er`)
	return directory
}

func describeTree(t *testing.T, directory string) string {
	return runShell(t, directory, `
		find tree -type d -printf '%p %m %T@\n' -o -printf '%p %y %m %n %s %T@ %l\n' | sort
		find tree -type f | sort | xargs sha256sum`)
}

func testGitCloneAndFsck(t *testing.T, f fixture) {
	requirePrograms(t, "git")
	const setUp = `export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=test; `
	source := makeSourceTree(t)
	runShell(t, source, setUp+`git init -q; git add .; git commit -qm first`)
	runShell(t, f.a, setUp+
		`git clone -q "file://$1" clone; cd clone; echo change >> tree/zero; git commit -qam second; git gc -q`, source)
	require.Equal(t, "second\nfirst\n",
		runShell(t, f.b+"/clone", setUp+`git fsck --full --strict; git status --short; git log --format=%s`))
}

func testTarPreservesEverything(t *testing.T, f fixture) {
	source := makeSourceTree(t)
	runShell(t, f.a, `tar -C "$1" --format=posix -c tree | tar -xp`, source)
	require.Equal(t, describeTree(t, source), describeTree(t, f.b))
	// tar fails if a file's ctime changes while it reads the file.
	runShell(t, f.b, `tar -c tree | cat > /dev/null`)
}

func testSecondRsyncCopiesNothing(t *testing.T, f fixture) {
	requirePrograms(t, "rsync")
	source := makeSourceTree(t)
	const command = `rsync -aH --modify-window=-1 --itemize-changes "$1/tree" .`
	require.NotEmpty(t, runShell(t, f.a, command, source))
	require.Empty(t, runShell(t, f.b, command, source))
	require.Equal(t, describeTree(t, source), describeTree(t, f.b))
}

func requireExampleData(t *testing.T) {
	require.DirExists(t, bowtie2Examples+"/reads", "run scripts/install-test-dependencies")
}

func testBowtie2MatchesLocalRun(t *testing.T, f fixture) {
	requirePrograms(t, "bowtie2", "samtools")
	requireExampleData(t)
	const pipeline = `
		zcat "$1/reference/lambda_virus.fa.gz" > reference.fa
		cp "$1"/reads/reads_[12].fq.gz .
		bowtie2-build -q reference.fa index
		bowtie2 --quiet --mm -x index -1 reads_1.fq.gz -2 reads_2.fq.gz -S aligned.sam
		samtools sort -m 1M -o sorted.bam aligned.sam
		samtools index sorted.bam`
	const summary = `samtools view sorted.bam | sha256sum; samtools idxstats sorted.bam; ` +
		`samtools view -c sorted.bam 'gi|9626243|ref|NC_001416.1|:100-9000'`
	local := t.TempDir()
	runShell(t, local, pipeline, bowtie2Examples)
	runShell(t, f.a, pipeline, bowtie2Examples)
	require.Equal(t, runShell(t, local, summary), runShell(t, f.b, summary))
}

func testSnakemakeAlternatesMounts(t *testing.T, f fixture) {
	requirePrograms(t, "snakemake", "bwa", "samtools", "bcftools")
	requireExampleData(t)
	snakefile, err := filepath.Abs("testdata/Snakefile")
	require.NoError(t, err)
	cacheDirectory := t.TempDir()
	runWorkflow := func(first, second string) string {
		return runShell(t, first, `XDG_CACHE_HOME="$5" snakemake --snakefile "$1" --cores 2 --latency-wait 0 \
			--config first="$2" second="$3" examples="$4" 2>&1`, snakefile, first,
			second, bowtie2Examples, cacheDirectory)
	}
	local := t.TempDir()
	runWorkflow(local, local)
	runWorkflow(f.a, f.b)
	const listCalls = `grep -v '^##' calls.vcf`
	require.Equal(t, runShell(t, local, listCalls), runShell(t, f.b, listCalls))
	require.Contains(t, runWorkflow(f.a, f.b), "Nothing to be done")
}
