package faulttest

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
)

// maxPassingLength is the largest packet that passes a link with a wrong MTU.
const maxPassingLength = 1400

// chooseLink returns a server and a node that it talks to.
func (s *session) chooseLink() (server, peer []testbed.Node) {
	// There are more storage nodes, but the links of metadata nodes have more ways to fail.
	tiers := [][]testbed.Node{s.Meta, s.Storage, s.Mounts}
	server = s.chooseNodes(tiers[s.random.IntN(2)], 1)
	return server, s.chooseNodes(testbed.Exclude(tiers[s.random.IntN(3)], server), 1)
}

// breakRandomDirections applies inject from left to right, from right to left, or both ways.
func (s *session) breakRandomDirections(left, right []testbed.Node, inject func(from, to []testbed.Node) error) error {
	switch s.random.IntN(3) {
	case 0:
		return inject(left, right)
	case 1:
		return inject(right, left)
	}
	return errors.Join(inject(left, right), inject(right, left))
}

// sleepPastCallTimeout keeps a fault until a call that it blocks has failed, and status could have reported it.
func (s *session) sleepPastCallTimeout() error {
	return testbed.Sleep(s.ctx, callTimeout+maxStatusDelay)
}

func (s *session) cutOneLink() error {
	server, peer := s.chooseLink()
	return errors.Join(s.breakRandomDirections(server, peer, s.DropPackets), s.sleepPastCallTimeout())
}

// restartWithCutLinks cuts each metadata node, and so the control leader, from one storage node and one
// mount. Those must start nevertheless.
func (s *session) restartWithCutLinks() error {
	for index := range s.Meta {
		for _, tier := range [][]testbed.Node{s.Storage, s.Mounts} {
			if index >= len(tier) {
				continue
			}
			node := tier[index : index+1]
			if err := errors.Join(s.Kill(node), s.CutLinks(node, s.Meta[index:index+1])); err != nil {
				return err
			}
		}
	}
	return s.StartStoppedNodes(s.ctx)
}

func (s *session) losePackets() error {
	target, percentage := s.chooseNodes(s.ListServers(), 1), chooseValue(s, 3, 10, 30)
	err := s.breakRandomDirections(target, testbed.Exclude(s.Nodes, target), func(from, to []testbed.Node) error {
		return s.LosePackets(from, to, percentage)
	})
	return errors.Join(err, s.sleepPastCallTimeout())
}

func (s *session) slowOneLink() error {
	err := s.LimitBandwidth(s.chooseNodes(s.ListServers(), 1), chooseValue(s, 1, 10))
	return errors.Join(err, s.sleepPastCallTimeout())
}

func (s *session) dropLargePackets(target []testbed.Node) error {
	return s.breakRandomDirections(target, testbed.Exclude(s.Nodes, target), func(from, to []testbed.Node) error {
		return s.DropLargePackets(from, to, maxPassingLength)
	})
}

func (s *session) dropLargeStoragePackets() error {
	target := s.chooseNodes(s.Storage, 1)
	return runSteps(
		func() error { return s.dropLargePackets(target) },
		func() error { return s.waitUntilStatusNames(target, "impaired|are down") },
	)
}

func (s *session) dropLargeMetadataPackets() error {
	return errors.Join(s.dropLargePackets(s.chooseMinority()), s.sleepPastCallTimeout())
}

// getFailureDomain assigns servers to as many racks as there are metadata nodes.
func getFailureDomain(server testbed.Node, metaCount int) string {
	index, _ := strconv.Atoi(strings.TrimPrefix(server.Name, string(server.Role))) // A name is a role and an index.
	return fmt.Sprint("rack", index%metaCount)
}

// chooseDomain returns those of servers that are in one random failure domain.
func (s *session) chooseDomain(servers []testbed.Node) []testbed.Node {
	domain := getFailureDomain(s.chooseMinority()[0], len(s.Meta))
	return slices.DeleteFunc(slices.Clone(servers), func(server testbed.Node) bool {
		return getFailureDomain(server, len(s.Meta)) != domain
	})
}

// failOneDomain cuts the power or the uplink of a rack.
func (s *session) failOneDomain() error {
	targets := s.chooseDomain(s.ListServers())
	return runSteps(
		func() error { return chooseValue(s, s.Kill, s.Partition)(targets) },
		func() error { return s.waitUntilStatusNames(targets, "are (down|out)") },
		s.sleepPastCallTimeout,
	)
}
