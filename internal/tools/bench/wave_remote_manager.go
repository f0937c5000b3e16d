package bench

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"slices"
	"sync"
)

// managerNetwork runs each job's manager on another worker. Its calls take the place of a batch scheduler's
// messages: they carry only a job's index, and all data goes through the file system.
type managerNetwork struct {
	wave     *wave
	listener net.Listener
	peers    []*rpc.Client
	// managers maps the index of a job that another worker is running to its *localManager.
	managers sync.Map
}

// maxManagerPeerCount is the number of following workers among which a worker rotates its jobs' managers.
const maxManagerPeerCount = 16

// startManagerNetwork returns once this worker serves and is connected to its peers.
func startManagerNetwork(w *wave) (*managerNetwork, error) {
	addresses, own := w.options.ManagerAddresses, w.options.WorkerIndex
	listener, err := new(net.ListenConfig).Listen(w.ctx, "tcp", addresses[own])
	if err != nil {
		return nil, fmt.Errorf("manager-addresses: %w", err)
	}
	n := &managerNetwork{wave: w, listener: listener}
	others := slices.Concat(addresses[own+1:], addresses[:own])
	connect := func() error { return n.connectPeers(others[:min(len(others), maxManagerPeerCount)]) }
	if err := runSteps(n.startServer, w.workers.waitForAll, connect); err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

func (n *managerNetwork) startServer() error {
	server := rpc.NewServer()
	go func() {
		for connection, err := n.listener.Accept(); err == nil; connection, err = n.listener.Accept() {
			go server.ServeConn(connection)
		}
	}()
	return server.RegisterName("Manager", n)
}

func (n *managerNetwork) connectPeers(addresses []string) error {
	for _, address := range addresses {
		peer, err := rpc.Dial("tcp", address)
		if err != nil {
			return fmt.Errorf("manager-addresses: %w", err)
		}
		n.peers = append(n.peers, peer)
	}
	return nil
}

func (n *managerNetwork) close() {
	n.listener.Close()
	for _, peer := range n.peers {
		peer.Close()
	}
}

// ManagerRequest asks another worker for one step of a job's manager. Package net/rpc needs it exported.
type ManagerRequest struct {
	JobIndex             int
	HasExited, HasFailed bool
}

// ManagerResponse is the outcome of a ManagerRequest. Failure is empty after a success.
type ManagerResponse struct {
	Failure       string
	IsWrongAnswer bool
}

// RunStep serves a ManagerRequest.
func (n *managerNetwork) RunStep(request ManagerRequest, response *ManagerResponse) error {
	w, index := n.wave, request.JobIndex
	if index < 0 || index >= len(w.jobs) {
		return fmt.Errorf("job index %d is outside the wave's %d jobs", index, len(w.jobs))
	}
	var err error
	if !request.HasExited {
		m := &localManager{job: w.jobs[index], client: w.clients[index%len(w.clients)]}
		if err = m.prepareJob(); err == nil {
			n.managers.Store(index, m)
		}
	} else if m, found := n.managers.LoadAndDelete(index); found {
		err = m.(*localManager).finishJob(request.HasFailed)
	} else {
		return fmt.Errorf("job %d was not prepared", index)
	}
	if err != nil {
		*response = ManagerResponse{Failure: err.Error(), IsWrongAnswer: isWrongAnswer(err)}
	}
	return nil
}

func (n *managerNetwork) chooseManager(j *job) manager {
	return remoteManager{peer: n.peers[j.index/n.wave.mountCount%len(n.peers)], jobIndex: j.index}
}

// remoteManager calls the localManager of another worker.
type remoteManager struct {
	peer     *rpc.Client
	jobIndex int
}

func (m remoteManager) prepareJob() error {
	return m.runStep(ManagerRequest{JobIndex: m.jobIndex})
}

func (m remoteManager) finishJob(hasFailed bool) error {
	return m.runStep(ManagerRequest{JobIndex: m.jobIndex, HasExited: true, HasFailed: hasFailed})
}

func (m remoteManager) runStep(request ManagerRequest) error {
	var response ManagerResponse
	if err := m.peer.Call("Manager.RunStep", request, &response); err != nil || response.Failure == "" {
		return err
	}
	if response.IsWrongAnswer {
		return newWrongAnswer("on the manager's machine: %s", response.Failure)
	}
	return errors.New("on the manager's machine: " + response.Failure)
}
