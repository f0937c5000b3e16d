package testbed

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
)

const maxHostCount = 250

// createHosts makes one network namespace per host, named by its address. The sandbox's
// own namespace routes between them, so it can drop any direction of any pair.
func createHosts(count int) ([]string, error) {
	if count > maxHostCount {
		return nil, fmt.Errorf("node count %d exceeds %d", count, maxHostCount)
	}
	hosts := make([]string, count)
	for index := range hosts {
		host, router := fmt.Sprintf("10.77.%d.2", index), fmt.Sprintf("10.77.%d.1", index)
		link := "to" + host
		err := runIPCommands(nil,
			"netns add "+host,
			fmt.Sprintf("link add %s mtu 65000 up type veth peer name eth0 mtu 65000 netns %s", link, host),
			fmt.Sprintf("address add %s/24 dev %s", router, link))
		if err != nil {
			return nil, err
		}
		err = runIPCommands([]string{"-netns", host},
			"link set lo up", "link set eth0 up", "address add "+host+"/24 dev eth0", "route add default via "+router)
		if err != nil {
			return nil, err
		}
		hosts[index] = host
	}
	return hosts, nil
}

func runIPCommands(flags []string, lines ...string) error {
	command := exec.Command("ip", append(flags, "-batch", "-")...)
	command.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
	return runCommand(command)
}

// Exclude returns the nodes that are not among excluded.
func Exclude(nodes, excluded []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return slices.Contains(excluded, node) })
}

// DropPackets silently drops what senders send to receivers, until Heal.
func (t *Testbed) DropPackets(senders, receivers []Node) error {
	t.logger.Info("drop packets", "from", listNames(senders), "to", listNames(receivers))
	var rules []string
	for _, sender := range senders {
		for _, receiver := range receivers {
			rules = append(rules, fmt.Sprintf("rule add priority 100 from %s to %s blackhole",
				sender.Host, receiver.Host))
		}
	}
	t.networkRepairs.addCommand("ip", "rule", "flush", "priority", "100")
	return runIPCommands(nil, rules...)
}

// Partition cuts nodes off from all other nodes, until Heal. They still reach each other,
// and administration commands reach every node.
func (t *Testbed) Partition(nodes []Node) error {
	return t.CutLinks(nodes, Exclude(t.Nodes, nodes))
}

// CutLinks drops the packets between two sets of nodes in both directions, until Heal.
func (t *Testbed) CutLinks(left, right []Node) error {
	return errors.Join(t.DropPackets(left, right), t.DropPackets(right, left))
}

// Heal ends all faults of the network.
func (t *Testbed) Heal() error {
	return t.runRepairs("heal", &t.networkRepairs)
}
