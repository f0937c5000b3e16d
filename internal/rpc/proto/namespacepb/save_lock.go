package namespacepb

// NewLockProbe returns a lock that conflicts with every held lock of a class without ranges.
func NewLockProbe(class LockClass) *Lock {
	return &Lock{Class: class, Type: LockType_LOCK_TYPE_EXCLUSIVE}
}

// IsSaveLock reports whether setting or releasing the lock may change Attributes.HasPendingSave.
func (x *Lock) IsSaveLock() bool {
	return x.GetClass() == LockClass_LOCK_CLASS_SAVE || x.GetClass() == LockClass_LOCK_CLASS_MAPPING
}
