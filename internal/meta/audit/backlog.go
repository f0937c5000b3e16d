package audit

import (
	"errors"
	"sync"
)

const maxBacklogBytes = 16 << 20

var errBacklogFull = errors.New("the records from before meta.inherit was resolved exceeded 16 MiB")

// Backlog keeps the records of a node that does not know yet whether it has an audit log.
type Backlog struct {
	mu           sync.Mutex
	lines        []byte
	hasLostLines bool
}

func (b *Backlog) Write(lines []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.lines) < maxBacklogBytes {
		b.lines = append(b.lines, lines...)
	} else {
		b.hasLostLines = true
	}
	return len(lines), nil
}

// UseBacklog makes a log without a file record into backlog if areSettingsUnknown. Otherwise it
// moves the records of backlog to the file, or discards them. It must precede RecordCall.
func (l *Log) UseBacklog(backlog *Backlog, areSettingsUnknown bool) {
	if l.changeFile == nil && areSettingsUnknown {
		l.changes = newChangeHandler(backlog)
		return
	}
	backlog.mu.Lock()
	defer backlog.mu.Unlock()
	if l.changeFile != nil && len(backlog.lines) > 0 {
		_, _ = l.changeWriter.Write(backlog.lines) // The queue is empty.
		if l.changeWriter.Flush(); backlog.hasLostLines {
			l.reportLoss(errBacklogFull)
		}
	}
	backlog.lines, backlog.hasLostLines = nil, false
}
