package gateway

import (
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const transferBufferBytes = 1 << 20

// copyPipelined is io.Copy that reads the next buffer while all destinations write the previous one. A stream then
// runs at the rate of its slowest stage, which for a put is MD5.
func copyPipelined(source io.Reader, destinations ...io.Writer) (total int64, err error) {
	current, next := bufpool.Get(transferBufferBytes), bufpool.Get(transferBufferBytes)
	defer bufpool.Put(current)
	defer bufpool.Put(next)
	count, readErr := fillBuffer(source, current)
	for count > 0 && (readErr == nil || readErr == io.EOF) { //nolint:errorlint // Only the bare value ends a stream.
		data := current[:count]
		var writes errgroup.Group
		for _, destination := range destinations {
			writes.Go(func() error {
				_, err := destination.Write(data)
				return err
			})
		}
		if count = 0; readErr == nil {
			count, readErr = fillBuffer(source, next)
		}
		if err := writes.Wait(); err != nil {
			return total, err
		}
		total, current, next = total+int64(len(data)), next, current
	}
	if readErr == io.EOF { //nolint:errorlint // As above.
		return total, nil
	}
	return total, readErr
}

// fillBuffer differs from io.ReadFull, which drops an error that arrives with the last byte of buffer.
// That is how the library reports a wrong digest.
func fillBuffer(source io.Reader, buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var count int
		count, err = source.Read(buffer[total:])
		total += count
	}
	return total, err
}
