package activity

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// MaxDuration is the longest interval of one sample.
	MaxDuration = time.Minute
	// reportedKeyCount is the length of each list that a node reports.
	reportedKeyCount = 1000
)

// sampler counts a server's calls into the tables of every running sample.
type sampler struct {
	server *rpc.Server

	mutex   sync.Mutex
	samples map[*counterTables]bool
}

// Serve makes server answer nodepb.SampleActivity.
func Serve(server *rpc.Server) {
	s := &sampler{server: server, samples: make(map[*counterTables]bool)}
	nodepb.SampleActivity.Handle(server, s.sampleActivity)
}

func (s *sampler) sampleActivity(ctx context.Context, request *nodepb.SampleActivityRequest) (*nodepb.Activity, error) {
	duration := time.Duration(request.DurationNanoseconds)
	if err := checkDuration(duration); err != nil {
		return nil, err
	}
	sample := newTables()
	s.setRunning(&sample, true)
	ctxtime.Sleep(ctx, duration)
	s.setRunning(&sample, false)
	return sample.listBusiest(reportedKeyCount), ctx.Err()
}

func checkDuration(duration time.Duration) error {
	if duration <= 0 || duration > MaxDuration {
		return fserr.New(fserr.Invalid, "sample duration %s is not between 0 and %s", duration, MaxDuration)
	}
	return nil
}

func (s *sampler) setRunning(sample *counterTables, isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isRunning {
		s.samples[sample] = true
		s.server.SetObserver(new(rpc.Observer(s.countCall)))
	} else if delete(s.samples, sample); len(s.samples) == 0 {
		s.server.SetObserver(nil)
	}
}

func (s *sampler) countCall(call rpc.ObservedCall) {
	caller, request, payloadBytes := call.Caller, call.Request, call.PayloadBytes
	if caller.Role&(pki.RoleClient|pki.RoleAdmin) == 0 {
		return
	}
	waitNanoseconds := uint64(call.WaitTime)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for sample := range s.samples {
		sample.clients.add([]byte(caller.Name), 1, uint64(payloadBytes)).WaitNanoseconds += waitNanoseconds
		if user := getUser(call); user != fairqueue.NoUser {
			key := binary.BigEndian.AppendUint32(nil, user.GetUID())
			sample.users.add(key, 1, uint64(payloadBytes)).WaitNanoseconds += waitNanoseconds
		}
		if directory := getDirectory(request); directory != 0 {
			key := binary.BigEndian.AppendUint64(nil, directory)
			sample.directories.add(key, 1, 0).WaitNanoseconds += waitNanoseconds
		}
		switch get := request.(type) {
		case *storagepb.GetRequest:
			sample.blocks.add(get.Hash, 1, uint64(payloadBytes)).WaitNanoseconds += waitNanoseconds
		case *storagepb.GetFragmentRequest:
			sample.blocks.add(get.Hash, 1, uint64(payloadBytes)).WaitNanoseconds += waitNanoseconds
		}
	}
}

// getUser returns the user on whose behalf call was made. A client of release 0.5.0 names it only in some requests.
func getUser(call rpc.ObservedCall) fairqueue.User {
	if request, hasCaller := call.Request.(interface{ GetCaller() *namespacepb.Caller }); hasCaller &&
		call.User == fairqueue.NoUser && request.GetCaller() != nil {
		return fairqueue.NewUser(request.GetCaller().Uid)
	}
	return call.User
}

// getDirectory returns the directory whose entries request reads or changes, or 0.
func getDirectory(request rpc.Message) uint64 {
	switch request := request.(type) {
	case *namespacepb.LookupRequest:
		return request.Directory
	case *namespacepb.ReadDirectoryRequest:
		return request.Directory
	case *namespacepb.MutateRequest:
		switch request.Operation.(type) {
		case *namespacepb.MutateRequest_Create, *namespacepb.MutateRequest_Link,
			*namespacepb.MutateRequest_Remove, *namespacepb.MutateRequest_Rename:
			return uint64(request.GetRoutingInode())
		}
	}
	return 0
}
