package cli

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func runInRepository(t *testing.T, script string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), "bash", append([]string{"-ec", script, "bash"}, arguments...)...)
	command.Dir = "../.."
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestPackagesInstallTheSameFiles(t *testing.T) {
	t.Parallel()
	runInRepository(t, `packaging/build-packages "$1" "$2" deb rpm
		dpkg-deb --extract "$2"/*.deb "$2/deb"
		rpm --install --root "$2/rpm" --dbpath /database "$2"/*.rpm
		diff --recursive --exclude zsh --exclude database "$2/deb" "$2/rpm"
		diff --recursive packaging/systemd "$2/rpm/usr/lib/systemd/system"
		for format in deb rpm; do
			"$2/$format/usr/bin/vulcan" --version
			test -x "$2/$format/usr/sbin/mount.vulcan"
			for file in packaging/samba/*; do cmp "$file" "$2/$format/usr/share/vulcan/${file##*/}"; done
			for link in $(grep --only-matching --no-filename --perl-regexp '\]\(\K[^):#]+(?=[)#])' *.md); do
				ls --directory --dereference "$2/$format/usr/share/doc/vulcan/$link" > /dev/null
			done
		done`, testcluster.BuildExecutable(t), t.TempDir())
}

// A real build without cgo would recompile most dependencies, so this test reads the commands.
func TestInstallTargetsDisableCgo(t *testing.T) {
	for _, target := range []string{"install", "deb", "rpm"} {
		require.Contains(t, runInRepository(t, `make --dry-run "$1"`, target), "CGO_ENABLED=0 go ", target)
	}
}
