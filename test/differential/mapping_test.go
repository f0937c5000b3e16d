package differential

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// mappingLength covers every range that a profile generates.
	mappingLength   = 32 << 20
	noMappingResult = "no such mapping"
)

// mapping is a shared mapping of the file from offset 0. It may outlive its descriptor.
type mapping struct {
	memory     []byte
	isWritable bool
	// pathDescriptor gives the reference run the file's size. With O_PATH, its close releases no lock.
	pathDescriptor int
}

func (p *process) mapFile(c call, descriptor int) (any, error) {
	if _, err := p.unmapFile(c, descriptor); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(descriptor, 0, mappingLength, c.Flags, unix.MAP_SHARED)
	created := mapping{memory: memory, isWritable: err == nil && c.Flags&unix.PROT_WRITE != 0}
	if err == nil && p.IsReference {
		created.pathDescriptor, err = unix.Open(fmt.Sprint("/proc/self/fd/", descriptor), unix.O_PATH|unix.O_CLOEXEC, 0)
	}
	p.mappings[c.Slot] = created
	return 0, err
}

func (p *process) unmapFile(c call, _ int) (_ any, err error) {
	removed := p.mappings[c.Slot]
	if p.mappings[c.Slot] = (mapping{}); removed.memory == nil {
		return noMappingResult, nil
	}
	if p.IsReference {
		err = unix.Close(removed.pathDescriptor)
	}
	return 0, cmp.Or(err, unix.Munmap(removed.memory))
}

// closeAll closes every descriptor and then removes every mapping.
func (p *process) closeAll(call, int) (_ any, err error) {
	for slot := range slotCount {
		err = cmp.Or(err, p.replaceDescriptor(slot, noDescriptor))
	}
	for slot := range slotCount {
		_, unmapErr := p.unmapFile(call{Slot: slot}, noDescriptor)
		err = cmp.Or(err, unmapErr)
	}
	return 0, err
}

func (p *process) syncMapping(c call, _ int) (any, error) {
	if p.mappings[c.Slot].memory == nil {
		return noMappingResult, nil
	}
	return 0, unix.Msync(p.mappings[c.Slot].memory, unix.MS_SYNC)
}

func (p *process) loadBytes(c call, _ int) (any, error) {
	if p.mappings[c.Slot].memory == nil {
		return noMappingResult, nil
	}
	return describeMemory(p.mappings[c.Slot].memory, c), nil
}

func describeMemory(memory []byte, c call) string {
	buffer := make([]byte, c.Length)
	copy(buffer, memory[c.Offset:])
	return describeContent(buffer)
}

// storeBytes skips a store that reaches the rest of the page at the end of the file: POSIX does not
// say whether those bytes appear when the file grows. A store that starts in a later page gives SIGBUS.
func (p *process) storeBytes(c call, _ int) (any, error) {
	target := p.mappings[c.Slot]
	if !target.isWritable {
		return noMappingResult, nil
	}
	if p.IsReference {
		var status unix.Stat_t
		if err := unix.Fstat(target.pathDescriptor, &status); err != nil {
			return nil, err
		}
		if c.Offset+c.Length > status.Size && c.Offset < status.Size+int64(os.Getpagesize()) {
			return unspecifiedResult, nil
		}
	}
	return copy(target.memory[c.Offset:], c.generateContent()), nil
}

// usePrivateMapping reads a range and overwrites it, which must not change the file. The mapping
// ends with the call, because POSIX does not say whether it would show later writes.
func (p *process) usePrivateMapping(c call, descriptor int) (_ any, err error) {
	memory, err := unix.Mmap(descriptor, 0, mappingLength, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	defer func() { err = unix.Munmap(memory) }()
	content := describeMemory(memory, c)
	copy(memory[c.Offset:], c.generateContent())
	return content, nil
}
