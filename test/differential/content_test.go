package differential

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
)

// The high bits of each written byte are a tag of the call that wrote it, so that a result shows
// whose bytes it holds. The low bits are random, so that shifted bytes change the checksum.
const (
	randomBitCount  = 1
	maxTag          = 1<<(8-randomBitCount) - 1
	maxPrintedCount = 10
)

func (c call) generateContent() []byte {
	content := make([]byte, c.Length)
	_, _ = rand.NewChaCha8([32]byte{byte(c.ID), byte(c.ID >> 8)}).Read(content) // ChaCha8.Read never fails.
	tag := byte(1 + (c.ID-1)%maxTag)
	for index, value := range content {
		content[index] = tag<<randomBitCount | value&(1<<randomBitCount-1)
	}
	return content
}

// describeContent returns the length, the checksum and the first runs of one tag. Zeros have tag 0.
func describeContent(content []byte) string {
	text := fmt.Sprintf("%d bytes, crc %08x:", len(content), crc32.ChecksumIEEE(content))
	for runCount := 0; len(content) > 0; runCount++ {
		if runCount == maxPrintedCount {
			return text + " ..."
		}
		tag, length := content[0]>>randomBitCount, 1
		for length < len(content) && content[length]>>randomBitCount == tag {
			length++
		}
		text += fmt.Sprintf(" %d*#%d", length, tag)
		content = content[length:]
	}
	return text
}
