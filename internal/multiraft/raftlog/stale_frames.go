package raftlog

import "fmt"

const zeroingChunkBytes = 1 << 20

// ZeroStaleFrames overwrites what remains in both segments from their previous use. Recovery ignores those
// bytes, so a crash meanwhile is harmless. The caller must have switched segments twice since Open.
// After an error, the log may only be closed.
func (log *Log) ZeroStaleFrames() error {
	zeros := allocateBlocks(zeroingChunkBytes)[:zeroingChunkBytes]
	for index, segment := range log.segments {
		info, err := segment.file.Stat()
		if segment.endOffset == 0 {
			err = fmt.Errorf("its end is unknown")
		}
		for offset := segment.endOffset; err == nil && offset < info.Size(); offset += zeroingChunkBytes {
			length := roundUpToBlock(int(min(info.Size()-offset, zeroingChunkBytes)))
			_, err = segment.file.WriteAt(zeros[:length], offset)
		}
		if err == nil {
			err = segment.file.SyncData()
		}
		if err != nil {
			return fmt.Errorf("zero the stale frames in segment %d of the Raft log: %w", index, err)
		}
	}
	return nil
}
