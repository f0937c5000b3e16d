package fuse

import (
	"sync"
	"sync/atomic"
)

// table is a typed concurrent map that knows its size.
type table[Key comparable, Value any] struct {
	entries sync.Map
	size    atomic.Int64
}

// get returns the value of key, or the zero value.
func (t *table[Key, Value]) get(key Key) Value {
	entry, _ := t.entries.Load(key)
	value, _ := entry.(Value)
	return value
}

// add stores value unless key has one, and returns the value of key.
func (t *table[Key, Value]) add(key Key, value Value) Value {
	entry, existed := t.entries.LoadOrStore(key, value)
	if !existed {
		t.size.Add(1)
	}
	return entry.(Value)
}

func (t *table[Key, Value]) remove(key Key) {
	if _, existed := t.entries.LoadAndDelete(key); existed {
		t.size.Add(-1)
	}
}

// All iterates over the entries, which may change meanwhile.
func (t *table[Key, Value]) All(yield func(Key, Value) bool) {
	t.entries.Range(func(key, value any) bool { return yield(key.(Key), value.(Value)) })
}

// replace stores value whether or not key has one.
func (t *table[Key, Value]) replace(key Key, value Value) {
	if _, existed := t.entries.Swap(key, value); !existed {
		t.size.Add(1)
	}
}

// removeValue removes key if it has the given value.
func (t *table[Key, Value]) removeValue(key Key, value Value) {
	if t.entries.CompareAndDelete(key, value) {
		t.size.Add(-1)
	}
}
