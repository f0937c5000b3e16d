package filedata

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fileModel applies random operations to one file and to byte slices.
type fileModel struct {
	*testStore
	random  *rand.Rand
	maxSize int
	saved   []byte
	writers []*modelWriter
	readers []*modelReader
}

type modelWriter struct {
	*Writer
	data          []byte
	baseSize      int
	isDirty       bool
	hasPositional bool
}

type modelReader struct {
	*Reader
	// visible has the bytes that the reader has been able to see.
	visible []byte
	// followed is the writer that the reader was opened on, or nil.
	followed *modelWriter
	version  Version
}

// chooseRange prefers small lengths and offsets near chunk boundaries.
func (m *fileModel) chooseRange() (offset, length int) {
	offset = m.random.IntN(m.maxSize)
	if m.random.IntN(3) == 0 {
		offset = max(offset/chunkSize*chunkSize+m.random.IntN(200)-100, 0)
	}
	return offset, 1 + m.random.IntN(max(m.maxSize/2>>m.random.IntN(16), 1))
}

func (w *modelWriter) apply(data []byte, offset int, isPositional bool) {
	w.resize(max(len(w.data), offset+len(data)))
	copy(w.data[offset:], data)
	w.isDirty, w.hasPositional = true, w.hasPositional || isPositional
}

func (w *modelWriter) resize(size int) {
	w.data = append(w.data, make([]byte, max(size-len(w.data), 0))...)[:size]
}

func (m *fileModel) resetWriter(w *modelWriter) {
	*w = modelWriter{Writer: w.Writer, data: slices.Clone(m.saved), baseSize: len(m.saved)}
}

func (m *fileModel) changeWriter(w *modelWriter) {
	ctx := m.t.Context()
	offset, length := m.chooseRange()
	switch m.random.IntN(8) {
	case 0:
		require.NoError(m.t, w.Truncate(m.t.Context(), int64(offset)))
		w.resize(offset)
		w.apply(nil, 0, true)
	case 1:
		require.NoError(m.t, w.PunchHole(m.t.Context(), int64(offset), int64(length)))
		if offset < len(w.data) {
			w.apply(make([]byte, min(length, len(w.data)-offset)), offset, true)
		}
	case 2:
		source := m.writers[1-slices.Index(m.writers, w)]
		sourceOffset, _ := m.chooseRange()
		count, err := w.CopyRange(ctx, source.Writer, int64(sourceOffset), int64(offset), int64(length))
		require.NoError(m.t, err)
		require.EqualValues(m.t, max(min(length, len(source.data)-sourceOffset), 0), count)
		if count > 0 {
			w.apply(source.data[sourceOffset:][:count], offset, true)
		}
	case 3, 4, 5:
		data := makeData(m.random.Uint64(), 1+length/8)
		require.NoError(m.t, w.Append(ctx, data))
		w.apply(data, len(w.data), false)
	default:
		data := makeData(m.random.Uint64(), length)
		m.write(w.Writer, data, offset)
		w.apply(data, offset, true)
	}
}

func (m *fileModel) saveWriter(w *modelWriter) {
	m.save(w.Writer)
	if !w.isDirty {
		return
	}
	if w.hasPositional {
		m.saved = w.data
	} else {
		m.saved = slices.Concat(m.saved, w.data[w.baseSize:])
		m.moveUnsavedAppends(w)
	}
	m.resetWriter(w)
}

// moveUnsavedAppends makes the readers that still follow w expect its appends at their saved offsets. Package openfile
// saves appends before a program reads them. The bytes before them must stay the same.
func (m *fileModel) moveUnsavedAppends(w *modelWriter) {
	for _, r := range m.readers {
		if r.followed == w && r.view.isLive {
			r.visible = r.visible[:w.baseSize]
		}
	}
}

func (m *fileModel) replaceReader(w *modelWriter) {
	index := m.random.IntN(len(m.readers))
	m.readers[index].Close()
	if m.random.IntN(2) == 0 {
		m.readers[index] = &modelReader{
			Reader: m.openReader(testInode), visible: m.saved, version: m.cluster.lookUp(testInode),
		}
	} else {
		m.readers[index] = &modelReader{Reader: w.OpenReader(), visible: slices.Clone(w.data), followed: w}
	}
}

func (m *fileModel) runStep() {
	w, r := m.writers[m.random.IntN(len(m.writers))], m.readers[m.random.IntN(len(m.readers))]
	switch m.random.IntN(16) {
	case 0, 1, 2, 3, 4:
		m.saveWriter(w)
	case 5:
		isCurrent, err := w.Rebase(m.t.Context(), m.cluster.lookUp(testInode))
		require.NoError(m.t, err)
		require.True(m.t, isCurrent || w.isDirty)
		if !w.isDirty {
			m.resetWriter(w)
		}
	case 6:
		w.Close()
		w.Writer = m.openWriter(testInode)
		m.resetWriter(w)
	case 7:
		m.replaceReader(w)
	case 8:
		if r.followed == nil && m.cluster.lookUp(testInode).Extends(r.version) {
			require.True(m.t, slices.Equal(r.visible, m.saved[:len(r.visible)]), "an extending version has other bytes")
		}
	case 9:
		m.recordHolds()
		m.cluster.collectGarbage()
	default:
		m.changeWriter(w)
	}
}

func (m *fileModel) checkHandles() {
	offset, length := m.chooseRange()
	for _, w := range m.writers {
		require.Equal(m.t, w.isDirty, w.GetStatus().Dirty)
		require.EqualValues(m.t, len(w.data), w.GetStatus().Size)
		m.requireRange(w.Writer, w.data, offset, length)
	}
	for _, r := range m.readers {
		if size := int(r.Size()); r.followed != nil && size > len(r.visible) {
			r.visible = append(slices.Clip(r.visible), r.followed.data[len(r.visible):size]...)
		}
		require.EqualValues(m.t, len(r.visible), r.Size())
		m.requireRange(r.Reader, r.visible, offset, length)
	}
}

// TestRandomOperationsMatchTheModel checks F1, F2, F4 and F5 with two writers
// and three readers, under a collector that deletes whatever is unprotected.
func TestRandomOperationsMatchTheModel(t *testing.T) {
	for seed := range uint64(24) {
		maxSize, stepCount := 20_000, 600
		if seed%8 == 0 {
			maxSize, stepCount = 2*chunkSize+1000, 120
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &fileModel{
				testStore: newTestStore(t, newFakeCluster(), 1), random: rand.New(rand.NewPCG(seed, 0)),
				maxSize: maxSize,
			}
			for range 2 {
				m.writers = append(m.writers, &modelWriter{Writer: m.openWriter(testInode)})
			}
			for range 3 {
				m.readers = append(m.readers, &modelReader{Reader: m.openReader(testInode)})
			}
			for range stepCount {
				m.runStep()
				m.checkHandles()
			}
			for _, r := range m.readers {
				m.requireContent(r.Reader, r.visible)
				r.Close()
			}
			for _, w := range m.writers {
				m.requireContent(w.Writer, w.data)
				w.Close()
			}
			m.requireSaved(testInode, m.saved)
			m.requireNothingRetained()
		})
	}
}
