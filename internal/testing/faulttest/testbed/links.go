package testbed

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// LosePackets drops a random percentage of what senders send to receivers, until Heal.
func (t *Testbed) LosePackets(senders, receivers []Node, percentage int) error {
	t.logger.Info("lose packets", "from", listNames(senders), "to", listNames(receivers), "percentage", percentage)
	return t.dropMatchingPackets(senders, receivers, fmt.Sprintf("numgen random mod 100 < %d", percentage))
}

// DropLargePackets drops the packets of more than maxLength bytes that senders send to receivers,
// until Heal. As with a wrong MTU on a switch, heartbeats pass and blocks do not.
func (t *Testbed) DropLargePackets(senders, receivers []Node, maxLength int) error {
	t.logger.Info("drop large packets", "from", listNames(senders), "to", listNames(receivers), "over", maxLength)
	return t.dropMatchingPackets(senders, receivers, fmt.Sprintf("meta length > %d", maxLength))
}

// dropMatchingPackets adds a rule with an nftables condition to the router, which is the sandbox's own namespace.
func (t *Testbed) dropMatchingPackets(senders, receivers []Node, condition string) error {
	// A delayed packet passes the router twice.
	condition = fmt.Sprintf("iifname != %q %s", delayDeviceName, condition)
	table := fmt.Sprint("fault", len(t.networkRepairs))
	t.networkRepairs.addCommand("nft", "delete", "table", "ip", table)
	return runTool("nft", fmt.Sprintf(
		"table ip %s { chain forward { type filter hook forward priority 0; ip saddr {%s} ip daddr {%s} %s drop; }; }",
		table, listHosts(senders), listHosts(receivers), condition))
}

func listHosts(nodes []Node) string {
	return joinFields(nodes, func(node Node) string { return node.Host })
}

// LimitBandwidth limits both directions of each node's link to the router, until Heal.
func (t *Testbed) LimitBandwidth(nodes []Node, megabitsPerSecond int) error {
	return t.LimitBandwidthWithQueue(nodes, megabitsPerSecond, 200*time.Millisecond)
}

// LimitBandwidthWithQueue is LimitBandwidth with queues that drop packets beyond queueDelay.
func (t *Testbed) LimitBandwidthWithQueue(nodes []Node, megabitsPerSecond int, queueDelay time.Duration) error {
	t.logger.Info("limit bandwidth", "nodes", listNames(nodes), "mbit/s", megabitsPerSecond)
	// The burst must hold one packet of the link's MTU.
	queue := fmt.Sprintf("tbf rate %dmbit burst 70k latency %dms", megabitsPerSecond, queueDelay.Milliseconds())
	return forEach(nodes, func(node Node) (err error) {
		for _, format := range []string{"tc qdisc %s dev to%s root", "tc -netns %[2]s qdisc %[1]s dev eth0 root"} {
			t.networkRepairs.addCommand(strings.Fields(fmt.Sprintf(format, "delete", node.Host))...)
			err = errors.Join(err, runTool(strings.Fields(fmt.Sprintf(format, "add", node.Host)+" "+queue)...))
		}
		return err
	})
}
