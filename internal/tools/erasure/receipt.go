package erasure

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
)

const (
	receiptFormat = 1
	receiptPrefix = "erasure-"
)

// Outcome is what an erasure has established about one node, disk, mount, target or file.
type Outcome struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Problem is empty if the erased files are confirmed to be absent.
	Problem string `json:"problem,omitempty"`
}

// Holder has a copy of an erased file's blocks, or may have a version of its path.
type Holder struct {
	Kind   string `json:"kind"`
	Name   string `json:"name"`
	Reason string `json:"reason"`
	Action string `json:"action"`
}

// File is an inode that an erasure removes.
type File struct {
	Inode uint64 `json:"inode"`
	// Path is one of its present or former paths.
	Path string `json:"path"`
	// IsCopy marks a deleted file under another path, which has no blocks but erased ones.
	IsCopy bool `json:"is_copy,omitempty"`
}

// Receipt is the result of an erasure, and all the state that it needs to resume.
type Receipt struct {
	Format    int    `json:"format"`
	ClusterID string `json:"cluster_id"`
	// RestoreID identifies the restore of a backup in which the inode numbers of Files are valid. It is empty before
	// the first restore, and in the receipts of release 0.6.0.
	RestoreID string `json:"restore_id,omitempty"`
	// IsComplete means that there is no holder, and that no outcome has a problem (S3).
	IsComplete bool     `json:"is_complete"`
	Paths      []string `json:"paths"`
	// RawPaths has Paths without the loss that JSON causes in a name that is not UTF-8.
	RawPaths [][]byte `json:"paths_base64"`
	// UnmatchedPaths has those of RawPaths at which neither the tree, its history nor a snapshot had a file.
	UnmatchedPaths [][]byte  `json:"unmatched_paths_base64,omitempty"`
	StartTime      time.Time `json:"start_time"`
	EndTime        time.Time `json:"end_time,omitzero"`
	// The shards may have had one of the names from NamedSince to NamedUntil. A zero time is no bound.
	NamedSince time.Time `json:"named_since,omitzero"`
	NamedUntil time.Time `json:"named_until,omitzero"`
	Files      []File    `json:"files"`
	Holders    []Holder  `json:"holders"`
	Outcomes   []Outcome `json:"outcomes"`
	Hashes     []string  `json:"hashes"`
	// FormerFiles has the Files of other restores, whose inode numbers may now belong to unrelated files.
	FormerFiles []File `json:"former_files,omitempty"`
}

// GetBaseName returns the default name of the receipt's file, without an extension.
func (r *Receipt) GetBaseName() string {
	return receiptPrefix + r.StartTime.Format("20060102T150405.000Z")
}

// ReadReceipt loads the file of an earlier erasure.
func ReadReceipt(path string) (*Receipt, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	receipt := new(Receipt)
	if err := json.Unmarshal(encoded, receipt); err != nil || receipt.Format != receiptFormat {
		return nil, fmt.Errorf("%s is not a receipt of format %d", path, receiptFormat)
	}
	return receipt, nil
}

func (r *Receipt) writeFile(path string) error {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err == nil {
		err = durablefile.Write(path, append(encoded, '\n'), 0o600)
	}
	if err != nil {
		return fmt.Errorf("write the receipt: %w", err)
	}
	return nil
}

func (r *Receipt) decodeHashes() (map[block.Hash]bool, error) {
	hashes := make(map[block.Hash]bool)
	for _, text := range r.Hashes {
		decoded, err := hex.DecodeString(text)
		if err != nil || len(decoded) != block.HashSize {
			return nil, fmt.Errorf("the receipt has the malformed hash %q", text)
		}
		hashes[block.Hash(decoded)] = true
	}
	return hashes, nil
}
