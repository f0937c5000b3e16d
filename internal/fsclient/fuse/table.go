package fuse

import (
	"hash/maphash"
	"maps"
	"sync"
	"sync/atomic"
)

const tableShardCount = 32

var tableSeed = maphash.MakeSeed()

// table is a concurrent map that knows its size. A read has fewer cache misses than one of a sync.Map.
type table[Key, Value comparable] struct {
	size   atomic.Int64
	shards [tableShardCount]tableShard[Key, Value]
}

type tableShard[Key, Value comparable] struct {
	mu      sync.RWMutex
	entries map[Key]Value
}

func (t *table[Key, Value]) getShard(key Key) *tableShard[Key, Value] {
	return &t.shards[maphash.Comparable(tableSeed, key)%tableShardCount]
}

// get returns the value of key, or the zero value.
func (t *table[Key, Value]) get(key Key) (value Value) {
	if t.size.Load() == 0 {
		return value
	}
	shard := t.getShard(key)
	shard.mu.RLock()
	defer shard.mu.RUnlock()
	return shard.entries[key]
}

// changeShard calls change with the locked entries that may include key.
func (t *table[Key, Value]) changeShard(key Key, change func(entries map[Key]Value)) {
	shard := t.getShard(key)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.entries == nil {
		shard.entries = make(map[Key]Value)
	}
	previousCount := len(shard.entries)
	change(shard.entries)
	t.size.Add(int64(len(shard.entries) - previousCount))
}

// add stores value unless key has one, and returns the value of key.
func (t *table[Key, Value]) add(key Key, value Value) Value {
	t.changeShard(key, func(entries map[Key]Value) {
		if existing, exists := entries[key]; exists {
			value = existing
		}
		entries[key] = value
	})
	return value
}

func (t *table[Key, Value]) remove(key Key) {
	t.changeShard(key, func(entries map[Key]Value) { delete(entries, key) })
}

// All iterates over the entries, which may change meanwhile.
func (t *table[Key, Value]) All(yield func(Key, Value) bool) {
	for index := 0; index < tableShardCount && t.size.Load() > 0; index++ {
		shard := &t.shards[index]
		shard.mu.RLock()
		entries := maps.Clone(shard.entries)
		shard.mu.RUnlock()
		for key, value := range entries {
			if !yield(key, value) {
				return
			}
		}
	}
}

// replace stores value whether or not key has one.
func (t *table[Key, Value]) replace(key Key, value Value) {
	t.changeShard(key, func(entries map[Key]Value) { entries[key] = value })
}

// removeValue removes key if it has the given value.
func (t *table[Key, Value]) removeValue(key Key, value Value) {
	t.changeShard(key, func(entries map[Key]Value) {
		if entries[key] == value {
			delete(entries, key)
		}
	})
}
