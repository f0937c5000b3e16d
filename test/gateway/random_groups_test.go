package gateway

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// groupRun makes random calls for one file through handles of a gateway, and saves of another mount.
type groupRun struct {
	*testing.T
	random                  *rand.Rand
	gatewayPath, remotePath string
	handles                 [3]*os.File
	// acknowledged has the bytes that the gateway has written, and that no later call has overwritten or cut off.
	acknowledged map[int]byte
	calls        []string
}

const maxRandomOffset = 8

func TestGatewayUndoesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	const seedCount, callCount = 40, 30
	_, gatewayPath, remotePath := startCluster(t)
	for seed := range uint64(seedCount) {
		name := fmt.Sprint("seed", seed)
		t.Run(name, func(t *testing.T) {
			run := &groupRun{
				T: t, random: rand.New(rand.NewPCG(seed, 1)), acknowledged: make(map[int]byte),
				gatewayPath: filepath.Join(gatewayPath, name), remotePath: filepath.Join(remotePath, name),
			}
			require.NoError(t, os.WriteFile(run.remotePath, []byte("00"), 0o644))
			for index := range run.handles {
				run.reopenHandle(index)
				defer func() { run.handles[index].Close() }()
			}
			for index := range callCount {
				run.makeRandomCall(byte('A' + index))
				run.requireAcknowledgedBytes()
			}
		})
	}
}

func (r *groupRun) reopenHandle(index int) {
	r.handles[index].Close() // It repeats the error of a failed write.
	var err error
	r.handles[index], err = os.OpenFile(r.gatewayPath, os.O_RDWR, 0)
	require.NoError(r, err)
}

func (r *groupRun) makeRandomCall(value byte) {
	index, offset := r.random.IntN(len(r.handles)), r.random.IntN(2)*r.random.IntN(maxRandomOffset)
	handle, data := r.handles[index], []byte(strings.Repeat(string(rune(value)), 1+r.random.IntN(5)))
	forgetRange := func(start, end int) {
		maps.DeleteFunc(r.acknowledged, func(offset int, _ byte) bool { return offset >= start && offset < end })
	}
	var err error
	calls := []string{"write", "write", "write", "write", "truncate", "lock", "unlock", "reopen", "append", "patch"}
	call := calls[r.random.IntN(len(calls))]
	switch call {
	case "write":
		if _, err = handle.WriteAt(data, int64(offset)); err == nil {
			for position := range data {
				r.acknowledged[offset+position] = value
			}
		}
	case "truncate":
		if err = handle.Truncate(int64(offset)); err == nil {
			maps.DeleteFunc(r.acknowledged, func(position int, _ byte) bool { return position >= offset })
		}
	case "lock":
		err = unix.FcntlFlock(handle.Fd(), unix.F_OFD_SETLK,
			&unix.Flock_t{Type: unix.F_WRLCK, Start: int64(offset), Len: maxRandomOffset})
	case "unlock":
		err = unix.FcntlFlock(handle.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
	case "reopen":
		r.reopenHandle(index)
	case "append":
		r.saveRemotely(os.O_APPEND, 0, data)
	case "patch":
		r.saveRemotely(0, offset, data)
		forgetRange(offset, offset+len(data))
	}
	r.calls = append(r.calls, fmt.Sprintf("%s handle=%d offset=%d %s: %v", call, index, offset, data, err))
	if errors.Is(err, unix.EIO) {
		r.reopenHandle(index)
	} else if !errors.Is(err, unix.EAGAIN) {
		require.NoError(r, err)
	}
}

func (r *groupRun) saveRemotely(flags, offset int, data []byte) {
	file, err := os.OpenFile(r.remotePath, os.O_WRONLY|flags, 0)
	require.NoError(r, err)
	_, seekErr := file.Seek(int64(offset), 0)
	_, err = file.Write(data)
	require.NoError(r, errors.Join(seekErr, err, file.Close()))
}

func (r *groupRun) requireAcknowledgedBytes() {
	content, err := os.ReadFile(r.remotePath)
	require.NoError(r, err)
	r.calls[len(r.calls)-1] += fmt.Sprintf(" -> %q", content)
	for offset, expected := range r.acknowledged {
		if offset >= len(content) || content[offset] != expected {
			r.Fatalf("expected %q at offset %d after:\n%s", expected, offset, strings.Join(r.calls, "\n"))
		}
	}
}
