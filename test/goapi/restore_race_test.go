package goapi

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestRestoreAcceptsAncestorThatAppearsDuringIt(t *testing.T) {
	f := newFixture(t)
	f.writeAs(alice, "file", 0o644, "first", "second")
	for round := range 10 {
		ancestor, created := fmt.Sprint(round), make(chan error, 1)
		time.AfterFunc(time.Millisecond<<round, func() {
			created <- f.MkdirAll(t.Context(), f.getPath(ancestor), 0o755)
		})
		// Each "." lengthens the search for the first ancestor that exists.
		err := f.restoreAs(client.User{}, "file", ancestor+strings.Repeat("/.", 2000)+"/copy", time.Time{})
		require.NoError(t, <-created)
		require.NoError(t, err)
		f.requireText(ancestor+"/copy", "first")
	}
}
