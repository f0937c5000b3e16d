package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

// labelXattr belongs to the policy of the machine that has the file, so it is neither copied nor compared.
const labelXattr = "security.selinux"

func readAttributes(ctx context.Context, parent directory, name string) (attributes, error) {
	found, err := parent.lookUpEntry(ctx, name)
	if err != nil {
		return attributes{}, err
	}
	values, err := parent.readXattrs(ctx, found)
	maps.DeleteFunc(values, func(name, _ string) bool { return !posix.IsStoredXattr(name) })
	return attributes{found, values}, err
}

// describeCopy returns the attributes for a copy of source that user can make. If the error is not nil, the
// result lacks something, but is usable.
func describeCopy(source entry, values xattrs, user posix.Credentials, defaultGID uint32) (_ attributes, err error) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !posix.IsStoredXattr(name) && name != labelXattr {
			err = errors.Join(err, fmt.Errorf("the copy lacks the extended attribute %q: %w", name, syscall.ENOTSUP))
		}
		if !posix.IsStoredXattr(name) || !user.MaySeeXattr(name) {
			delete(values, name)
		}
	}
	if user.UID != 0 && source.uid != user.UID {
		source.uid, source.mode = user.UID, source.mode&^syscall.S_ISUID
	}
	if !user.MayChown(posix.File{UID: source.uid, GID: defaultGID}, source.uid, source.gid) {
		acl := posix.ACL(values[posix.AccessACLXattr])
		file := posix.File{Mode: source.mode, UID: source.uid, GID: source.gid, ACL: acl}.ReplaceGroup(defaultGID)
		if source.gid, source.mode = file.GID, file.Mode&^syscall.S_ISGID; len(file.ACL) > 0 {
			values[posix.AccessACLXattr] = string(file.ACL.WithMode(file.Mode))
		}
	}
	return attributes{source, values}, err
}

// changeXattrs calls change for each difference, with nil for a removal. ACLs come last, because they can take
// away the permission to set the others.
func changeXattrs(present, expected xattrs, change func(name string, value *string) error) (err error) {
	names := slices.Concat(slices.Collect(maps.Keys(present)), slices.Collect(maps.Keys(expected)))
	slices.Sort(names)
	for _, isACL := range []bool{false, true} {
		for _, name := range slices.Compact(slices.Clone(names)) {
			oldValue, exists := present[name]
			switch value, isExpected := expected[name]; {
			case posix.IsACLXattr(name) != isACL:
			case !isExpected:
				if err = change(name, nil); errors.Is(err, syscall.ENODATA) {
					err = nil // Another worker has removed it.
				}
			case !exists || value != oldValue:
				err = change(name, &value)
			}
			if err != nil {
				return fmt.Errorf("set the extended attribute %q: %w", name, err)
			}
		}
	}
	return nil
}

// hasTimeOf accepts a copy on a file system that stores whole seconds, as Lustre does.
func (e entry) hasTimeOf(source entry) bool {
	return e.modificationNs == source.modificationNs ||
		e.modificationNs == time.Unix(0, source.modificationNs).Truncate(time.Second).UnixNano()
}

// seemsCopyOf is the test of --update.
func (e entry) seemsCopyOf(source entry) bool {
	return e.getType() == source.getType() && e.hasTimeOf(source) && e.symlinkTarget == source.symlinkTarget &&
		e.device == source.device && (!source.isRegular() || e.size == source.size)
}

// hasPermissionsOf compares the owner, the mode and the extended attributes.
func (a attributes) hasPermissionsOf(expected attributes) bool {
	return a.uid == expected.uid && a.gid == expected.gid && a.mode == expected.mode &&
		maps.Equal(a.xattrs, expected.xattrs)
}
