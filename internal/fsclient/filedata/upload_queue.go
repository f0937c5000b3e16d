package filedata

import (
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
)

// uploadQueues runs the uploads of each user on at most maxUploadCount goroutines, because the stack of a waiting one
// is many times the smallest buffer. Store.uploadSlots divides the puts between users. The zero value is ready.
type uploadQueues struct {
	mu sync.Mutex
	// queues has the users whose workerCount is positive.
	queues map[fairqueue.User]*uploadQueue
}

type uploadQueue struct {
	pending     []func()
	workerCount int
}

// startUpload runs upload in the background, after the earlier ones of user have started. It does not block.
func (q *uploadQueues) startUpload(user fairqueue.User, upload func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.queues[user]
	if queue == nil {
		if queue = new(uploadQueue); q.queues == nil {
			q.queues = make(map[fairqueue.User]*uploadQueue)
		}
		q.queues[user] = queue
	}
	if queue.workerCount == maxUploadCount {
		queue.pending = append(queue.pending, upload)
		return
	}
	queue.workerCount++
	go func() {
		for next := upload; next != nil; next = q.takeUpload(user) {
			next()
		}
	}()
}

// takeUpload returns the next upload of user. If it returns nil, the calling worker must end.
func (q *uploadQueues) takeUpload(user fairqueue.User) (upload func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.queues[user]
	if len(queue.pending) > 0 {
		upload, queue.pending[0] = queue.pending[0], nil
		queue.pending = queue.pending[1:]
	} else if queue.workerCount--; queue.workerCount == 0 {
		delete(q.queues, user)
	}
	return upload
}
