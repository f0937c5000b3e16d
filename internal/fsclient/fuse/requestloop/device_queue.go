package requestloop

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Requests are frequent if rateSampleCount of them arrive within maxFrequentSampleTime. That is twice the rate at which
// the runtime's monitor thread polls, which then costs less than releasing a processor for each request.
const (
	rateSampleCount       = 256
	maxFrequentSampleTime = 64 * time.Millisecond
)

// DeviceQueue is the Queue of a Device. A reader keeps its processor only if it expects a request soon.
type DeviceQueue struct {
	device Device
	// wasReadable is the result of IsReadable, until the next Read.
	wasReadable, areRequestsFrequent atomic.Bool
	requestCount                     atomic.Uint32
	sampleStartTime                  atomic.Pointer[time.Time]
}

// NewDeviceQueue returns the queue of device.
func NewDeviceQueue(device Device) *DeviceQueue {
	q := &DeviceQueue{device: device}
	q.sampleStartTime.Store(new(time.Now()))
	return q
}

// Read implements Queue.
func (q *DeviceQueue) Read(buffer []byte) (int, error) {
	defer q.recordRequest()
	if q.areRequestsFrequent.Load() || q.wasReadable.Swap(false) {
		return unix.Read(int(q.device), buffer)
	}
	return q.device.readWithoutProcessor(buffer)
}

func (q *DeviceQueue) recordRequest() {
	if q.requestCount.Add(1)%rateSampleCount == 0 {
		startTime := q.sampleStartTime.Swap(new(time.Now()))
		q.areRequestsFrequent.Store(time.Since(*startTime) <= maxFrequentSampleTime)
	}
}

// IsReadable implements Queue.
func (q *DeviceQueue) IsReadable() bool {
	// Read reports any error.
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(q.device), Events: unix.POLLIN}}, 0)
	q.wasReadable.Store(readyCount > 0)
	return readyCount > 0
}
