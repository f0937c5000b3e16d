// Command delaylink runs a command in a private network namespace, in which each packet to 10.99.0.1 takes half of a
// given round trip. Not every kernel has netem, so the packets pass through a TUN device. It needs root and iproute2.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	deviceName     = "delay0"
	maxPacketBytes = 64 << 10
	// The local table would deliver the packets immediately, so it comes second, except for those from the device.
	routingCommands = `link set lo up
address add 10.99.0.1/32 dev lo
link set delay0 mtu 65000 txqueuelen 10000 up
route add default dev delay0 src 10.99.0.1 table 100
rule add priority 10 iif delay0 lookup local
rule add priority 20 to 10.99.0.1 lookup 100
rule add priority 30 lookup local
rule delete priority 0`
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: delaylink ROUND_TRIP COMMAND [ARGUMENT...]")
	}
	roundTrip, err := time.ParseDuration(os.Args[1])
	if err != nil || roundTrip < 0 {
		log.Fatalf("ROUND_TRIP is %q, expected a duration such as 2ms", os.Args[1])
	}
	runtime.LockOSThread() // Only this thread and its children enter the namespace.
	device, err := createNetwork()
	if err != nil {
		log.Fatalf("create the network namespace: %v", err)
	}
	go func() { log.Fatalf("forward packets: %v", echoPackets(device, roundTrip/2)) }()
	command := exec.Command(os.Args[2], os.Args[3:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		log.Fatalf("run %s: %v", os.Args[2], err)
	}
}

// createNetwork moves the thread to a new network namespace, and returns the descriptor of its TUN device.
func createNetwork() (device int, _ error) {
	request, err := unix.NewIfreq(deviceName)
	if err = errors.Join(err, unix.Unshare(unix.CLONE_NEWNET)); err != nil {
		return 0, err
	}
	if device, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0); err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(device, unix.TUNSETIFF, request); err != nil {
		return 0, err
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(routingCommands)
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("ip: %w: %s", err, output)
	}
	return device, os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/accept_local", []byte("1"), 0)
}

// echoPackets writes each packet back to device after delay. It uses ppoll, because Go's timers round to milliseconds.
func echoPackets(device int, delay time.Duration) error {
	type packet struct {
		contents []byte
		dueTime  time.Time
	}
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0); err != nil {
		return err
	}
	var queue []packet
	for buffer := make([]byte, maxPacketBytes); ; {
		for ; len(queue) > 0 && time.Until(queue[0].dueTime) <= 0; queue = queue[1:] {
			if _, err := unix.Write(device, queue[0].contents); err != nil {
				return err
			}
		}
		byteCount, err := unix.Read(device, buffer)
		if err == nil {
			queue = append(queue, packet{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)})
		} else if errors.Is(err, unix.EAGAIN) {
			var timeout *unix.Timespec
			if len(queue) > 0 {
				timeout = new(unix.NsecToTimespec(max(time.Until(queue[0].dueTime), 0).Nanoseconds()))
			}
			_, err = unix.Ppoll([]unix.PollFd{{Fd: int32(device), Events: unix.POLLIN}}, timeout, nil)
		}
		if err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
