package goapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/client"
)

const racerCount = 4

func (f *fixture) connectRacers() []*client.Client {
	racers := make([]*client.Client, racerCount)
	for index := range racers {
		racers[index] = f.connectClient()
	}
	return racers
}

// runRace runs race once for each client, concurrently.
func (f *fixture) runRace(racers []*client.Client, race func(index int, racer *client.Client) error) {
	f.Helper()
	var races errgroup.Group
	for index, racer := range racers {
		races.Go(func() error { return race(index, racer) })
	}
	require.NoError(f, races.Wait())
}

// makeSpreadDirectories returns count directories, each on a different shard.
func (f *fixture) makeSpreadDirectories(count int) []string {
	var directories []string
	usedShards := make(map[uint32]bool)
	for index := 0; len(directories) < count; index++ {
		require.Less(f, index, 1000, "directories near the root must spread over shards")
		directory := f.getPath(fmt.Sprint("spread", index))
		require.NoError(f, f.Mkdir(f.Context(), directory, 0o755))
		layout, err := f.Inspect(f.Context(), directory)
		require.NoError(f, err)
		if !usedShards[layout.Shard] {
			usedShards[layout.Shard], directories = true, append(directories, directory)
		}
	}
	return directories
}

func TestN2NameThatIsReplacedAcrossShardsNeverVanishes(t *testing.T) {
	f := newFixture(t)
	ctx, directories := t.Context(), f.makeSpreadDirectories(2)
	temporary, target := directories[0]+"/temporary", directories[1]+"/target"
	require.NoError(t, f.WriteFile(ctx, target, []byte("whole"), 0o644))
	var isDone atomic.Bool
	f.runRace(f.connectRacers(), func(index int, racer *client.Client) (err error) {
		if index == 0 {
			defer isDone.Store(true)
			for round := 0; round < 150 && err == nil; round++ {
				err = errors.Join(racer.WriteFile(ctx, temporary, []byte("whole"), 0o644),
					racer.Rename(ctx, temporary, target))
			}
		}
		for index != 0 && !isDone.Load() && err == nil {
			contents, readErr := racer.ReadFile(ctx, target)
			entries, listErr := racer.ReadDir(ctx, directories[1])
			if err = errors.Join(readErr, listErr); err == nil && (string(contents) != "whole" || len(entries) != 1) {
				err = fmt.Errorf("read %q and listed %d entries", contents, len(entries))
			}
		}
		return err
	})
}

func TestN2CreateRaceOpensOneFile(t *testing.T) {
	f := newFixture(t)
	racers := f.connectRacers()
	for round := range 20 {
		name := fmt.Sprint("log", round)
		f.runRace(racers, func(_ int, racer *client.Client) error {
			file, err := racer.OpenFile(t.Context(), f.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return err
			}
			return errors.Join(getError(io.WriteString(file, "line\n")), file.Close())
		})
		f.requireText(name, strings.Repeat("line\n", racerCount))
	}
}

func TestF4AppendsAfterTruncatingOpensLoseNothing(t *testing.T) {
	f := newFixture(t)
	path, racers := f.getPath("log"), f.connectRacers()
	require.NoError(t, racers[0].WriteFile(t.Context(), path, []byte("earlier run"), 0o644))
	files := make([]*client.File, len(racers))
	f.runRace(racers, func(index int, racer *client.Client) (err error) {
		files[index], err = racer.OpenFile(t.Context(), path, os.O_WRONLY|os.O_TRUNC|os.O_APPEND, 0)
		return err
	})
	f.runRace(racers, func(index int, _ *client.Client) error {
		return errors.Join(getError(io.WriteString(files[index], "line\n")), files[index].Close())
	})
	f.requireText("log", strings.Repeat("line\n", racerCount))

	_, err := racers[0].OpenFile(t.Context(), path, os.O_WRONLY|os.O_SYNC, 0)
	require.ErrorIs(t, err, syscall.EINVAL)
}

// A copy has an offset, so its save would replace the other appenders' bytes.
func TestF4AppenderRefusesCopyRange(t *testing.T) {
	f := newFixture(t)
	ctx, path := t.Context(), f.getPath("log")
	require.NoError(t, f.WriteFile(ctx, path, []byte("first\n"), 0o644))
	source, err := f.Open(ctx, path)
	require.NoError(t, err)
	defer source.Discard()
	copier, err := f.OpenFile(ctx, path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	other, err := f.OpenFile(ctx, path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)

	_, copyErr := copier.CopyRange(source, 0, 6, 6)
	require.NoError(t, errors.Join(getError(io.WriteString(other, "second\n")), other.Close(), copier.Close()))
	f.requireText("log", "first\nsecond\n")
	require.ErrorIs(t, copyErr, syscall.EINVAL)
}

func TestCopyRangeWithinOneFile(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "0123")
	file := f.openFile(f.Client, "file", os.O_RDWR)
	require.ErrorIs(t, getError(file.CopyRange(file, 0, 1, 3)), syscall.EINVAL)
	require.ErrorIs(t, getError(file.CopyRange(file, 1, 0, 3)), syscall.EINVAL)
	count, err := file.CopyRange(file, 0, 4, 100)
	require.NoError(t, err)
	require.EqualValues(t, 4, count)
	require.NoError(t, file.Close())
	f.requireText("file", "01230123")
}

// Each racer moves one directory below the next one's, which together would close a cycle.
func TestN4ConcurrentMovesFormNoCycle(t *testing.T) {
	f := newFixture(t)
	ctx, racers, parents := t.Context(), f.connectRacers(), f.makeSpreadDirectories(racerCount)
	for round := range 15 {
		getMoved := func(index int) string { return fmt.Sprint(parents[index%racerCount], "/moved", round) }
		for index := range racers {
			require.NoError(t, f.MkdirAll(ctx, getMoved(index)+"/inner", 0o755))
		}
		f.runRace(racers, func(index int, racer *client.Client) error {
			err := racer.Rename(ctx, getMoved(index), getMoved(index+1)+"/inner/child")
			if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.ENOENT) {
				return nil
			}
			return err
		})
		var reachableCount int64
		for _, parent := range parents {
			usage, err := f.DiskUsage(ctx, parent)
			require.NoError(t, err)
			reachableCount += usage.DirectoryCount - 1
		}
		require.EqualValues(t, 2*racerCount*(round+1), reachableCount)
	}
}

func TestN5LeasedPathsAreNeverStale(t *testing.T) {
	f := newFixture(t)
	ctx, observer := t.Context(), f.connectClient().WithUser(alice)
	for round, parent := range f.makeSpreadDirectories(4) {
		directory, moved := parent+"/leased", f.getPath(fmt.Sprint("moved", round))
		statFile := func() error { return getError(observer.Stat(ctx, directory+"/inner/file")) }
		for _, change := range []struct {
			apply, undo func() error
			expected    error
		}{
			{
				func() error { return f.Rename(ctx, directory, moved) },
				func() error { return f.Rename(ctx, moved, directory) }, fs.ErrNotExist,
			},
			{
				func() error { return f.Chmod(ctx, directory, 0o700) },
				func() error { return f.Chmod(ctx, directory, 0o750) }, fs.ErrPermission,
			},
			{func() error { return f.Chown(ctx, directory, -1, 0) }, func() error { return nil }, fs.ErrPermission},
			{func() error { return f.RemoveAll(ctx, directory) }, func() error { return nil }, fs.ErrNotExist},
		} {
			require.NoError(t, errors.Join(f.MkdirAll(ctx, directory+"/inner", 0o755),
				f.WriteFile(ctx, directory+"/inner/file", nil, 0o644)))
			require.NoError(t, errors.Join(f.Chmod(ctx, directory, 0o750), f.Chown(ctx, directory, 0, int(alice.GID))))
			for range 20 {
				require.NoError(t, statFile())
			}
			require.NoError(t, change.apply())
			require.ErrorIs(t, statFile(), change.expected)
			require.NoError(t, change.undo())
		}
	}
}

func TestF6LockedIncrementsAreNotLost(t *testing.T) {
	const incrementCount = 10
	f := newFixture(t)
	f.writeText("counter", "\x00")
	f.runRace(f.connectRacers(), func(_ int, racer *client.Client) error {
		file, err := racer.OpenFile(t.Context(), f.getPath("counter"), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		for count, value := 0, make([]byte, 1); count < incrementCount && err == nil; count++ {
			err = errors.Join(file.Lock(client.LockExclusive), getError(file.ReadAt(value, 0)))
			value[0]++
			err = errors.Join(err, getError(file.WriteAt(value, 0)), file.Unlock())
		}
		return errors.Join(err, file.Close())
	})
	f.requireText("counter", string(rune(racerCount*incrementCount)))
}

func TestF6DowngradeSaves(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "old")
	first, second := f.openFile(f.Client, "file", os.O_RDWR), f.openFile(f.Client, "file", os.O_RDWR)
	require.NoError(t, errors.Join(first.Lock(client.LockExclusive), getError(io.WriteString(first, "new"))))
	require.NoError(t, errors.Join(first.Lock(client.LockShared), second.Lock(client.LockShared)))
	f.requireText("file", "new")
}

func TestF6TwoUpgradesDoNotDeadlock(t *testing.T) {
	f := newFixture(t)
	var upgrades errgroup.Group
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var files []*client.File
	for range 2 {
		file, err := f.OpenFile(ctx, f.getPath("other"), os.O_RDWR|os.O_CREATE, 0o644)
		require.NoError(t, err)
		require.NoError(t, file.Lock(client.LockShared))
		files = append(files, file)
	}
	for _, file := range files {
		upgrades.Go(func() error { return errors.Join(file.Lock(client.LockExclusive), file.Close()) })
	}
	require.NoError(t, upgrades.Wait())
}

func TestF6LockEndsWithItsSession(t *testing.T) {
	f := newFixture(t)
	f.writeText("file", "")
	holder := f.connectClient()
	require.NoError(t, f.openFile(holder, "file", os.O_RDONLY).Lock(client.LockShared))
	waiter := f.openFile(f.Client, "file", os.O_RDONLY)
	require.ErrorIs(t, waiter.TryLock(client.LockExclusive), syscall.EAGAIN)
	require.NoError(t, holder.Close())
	require.NoError(t, waiter.Lock(client.LockExclusive))
}

func TestRenameAdvancesChangeTimeOnAnyShard(t *testing.T) {
	f := newFixture(t)
	ctx, directories := t.Context(), f.makeSpreadDirectories(3)
	getChangeTime := func(path string) time.Time {
		info, err := f.Lstat(ctx, path)
		require.NoError(t, err)
		return info.Sys().(*client.Attributes).ChangeTime
	}
	current, other := directories[0]+"/file", directories[0]+"/other"
	require.NoError(t, f.WriteFile(ctx, current, nil, 0o644))
	require.NoError(t, f.WriteFile(ctx, other, nil, 0o644))
	requireAdvance := func(rename func(context.Context, string, string) error, source, destination string) {
		before := getChangeTime(source)
		require.NoError(t, rename(ctx, source, destination))
		require.True(t, getChangeTime(destination).After(before), "%s to %s", source, destination)
	}
	for step, index := range []int{0, 1, 1, 2, 0, 2} {
		next := fmt.Sprint(directories[index], "/file", step)
		requireAdvance(f.Rename, current, next)
		current = next
	}
	requireAdvance(func(ctx context.Context, a, b string) error { return f.Exchange(ctx, b, a) }, current, other)
	for _, directory := range directories[:2] {
		requireAdvance(f.Rename, directory, directory+"-renamed")
	}

	// A rename of one link to another does nothing.
	require.NoError(t, f.Link(ctx, current, current+"-link"))
	before := getChangeTime(current)
	require.NoError(t, f.Rename(ctx, current, current+"-link"))
	require.Equal(t, before, getChangeTime(current))
}
