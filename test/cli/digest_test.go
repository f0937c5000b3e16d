package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

func TestDigestDependsOnlyOnNamesAndBytes(t *testing.T) {
	f := startOwnerFixture(t)
	f.member.requireSuccess(t, `cd run; mkdir empty; echo odd > $'new\nline\xff'; echo text > text; ln -s text link
		head -c 9000000 /dev/urandom > random; truncate -s 20M sparse; echo end >> sparse; mkfifo fifo`)
	f.RequireCommand("snapshot", "create", "/run", "s")
	localCopy := filepath.Join(t.TempDir(), "copy")
	f.root.requireSuccess(t, `cp -r run `+localCopy+`; chmod 600 run/text; touch run/random`)
	expected := f.RequireCommand("digest", "/run")
	require.Equal(t, expected, f.RequireCommand("digest", "--local", localCopy))
	require.Equal(t, expected, f.member.requireSuccess(t, `vulcan digest run`))
	require.Equal(t, block.Sum([]byte("text\n")).String()+"\n", f.RequireCommand("digest", "/run/text"))
	f.outsider.requireFailure(t, `vulcan digest run`, "permission denied")

	digests := []string{expected}
	for _, change := range []string{
		`mv text text2`, `truncate -s +1 sparse`, `rmdir empty; touch empty`, `ln -sf x link`,
	} {
		f.member.requireSuccess(t, `cd run; `+change)
		digest := f.RequireCommand("digest", "/run")
		require.NotContains(t, digests, digest, change)
		digests = append(digests, digest)
	}
	require.Equal(t, expected, f.RequireCommand("digest", "/run", "--snapshot", "s"))
}
