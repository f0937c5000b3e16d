package namespacepb

// NewSaveLockProbe returns a lock that conflicts with every held lock of LOCK_CLASS_SAVE.
func NewSaveLockProbe() *Lock {
	return &Lock{Class: LockClass_LOCK_CLASS_SAVE, Type: LockType_LOCK_TYPE_EXCLUSIVE}
}

// IsSaveLock reports whether setting or releasing the lock may change Attributes.HasPendingSave.
func (x *Lock) IsSaveLock() bool {
	return x.GetClass() == LockClass_LOCK_CLASS_SAVE
}
