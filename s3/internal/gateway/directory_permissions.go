package gateway

import (
	"cmp"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

const (
	groupShift       = 3
	groupBits        = 0o070
	otherBits        = 0o007
	searchPermission = 0o1
)

// principal is a user (TagUser), a group (TagGroup), or everybody whom no other entry matches (TagOther).
type principal struct {
	tag posix.Tag
	id  uint32
}

var otherUsers = principal{tag: posix.TagOther}

// accessList has the effective permissions that a mode and an ACL give to all but the owner.
type accessList map[principal]posix.Access

func getPrincipal(entry posix.ACLEntry, gid uint32) (_ principal, isPrincipal bool) {
	if entry.Tag == posix.TagOwningGroup {
		return principal{posix.TagGroup, gid}, true
	}
	return principal{entry.Tag, entry.ID}, entry.Tag == posix.TagUser || entry.Tag == posix.TagGroup
}

func (r restriction) listAccess() accessList {
	list := accessList{otherUsers: posix.Access(r.Mode & otherBits)}
	mask := posix.Access(r.Mode & groupBits >> groupShift)
	if len(r.ACL) == 0 || mask == 0 { // Linux ignores an ACL whose mask is empty.
		list[principal{posix.TagGroup, r.GID}] = mask
		return list
	}
	for _, entry := range posix.ACL(r.ACL).ListEntries() {
		if named, isPrincipal := getPrincipal(entry, r.GID); isPrincipal {
			list[named] |= entry.Access & mask
		}
	}
	return list
}

// restrictedDirectory is a directory that some users cannot search.
type restrictedDirectory struct {
	restriction
	uid uint32
	// searchers has only searchPermission.
	searchers accessList
}

// readRestrictedDirectories returns those among directory and its ancestors, up to the first that isExcluded accepts.
func (b *bucket) readRestrictedDirectories(
	directory string, isExcluded func(directory string) bool,
) (result []restrictedDirectory, _ error) {
	for ; !isExcluded(directory); directory = path.Dir(directory) {
		info, statErr := b.files.Stat(b.ctx, directory)
		acl, err := b.files.GetXattr(b.ctx, directory, posix.AccessACLXattr)
		if errors.Is(err, syscall.ENODATA) {
			err = nil
		}
		if err := cmp.Or(statErr, err); err != nil {
			return result, ignoreAbsence(err) // The directory has been removed meanwhile.
		}
		found := restrictedDirectory{
			restriction: restriction{GID: getAttributes(info).GID, Mode: info.Mode().Perm(), ACL: acl},
			uid:         getAttributes(info).UID,
		}
		if found.getModeWithoutACL()&searchableByAll != searchableByAll {
			found.searchers = found.listAccess()
			for named := range found.searchers {
				found.searchers[named] &= searchPermission
			}
			result = append(result, found)
		}
		if directory == "." {
			break
		}
	}
	return result, nil
}

// readRestrictedAncestors returns the existing directories of the bucket that are above a, without symbolic links.
func (a objectAddress) readRestrictedAncestors() ([]restrictedDirectory, error) {
	for directory := a.key.getParent(); ; directory = path.Dir(directory) {
		resolved, err := a.bucket.resolveSymlinks(directory)
		if err == nil {
			return a.bucket.readRestrictedDirectories(resolved, func(string) bool { return false })
		} else if !isAbsent(err) || directory == "." {
			return nil, err
		}
	}
}

func (d restrictedDirectory) getModeWithoutACL() uint32 {
	return posix.ACL(d.ACL).RestrictMode(uint32(d.Mode))
}

// hasSameSearchers counts the owner of each directory as a member of its group.
func (d restrictedDirectory) hasSameSearchers(other restrictedDirectory) bool {
	return d.GID == other.GID && maps.Equal(d.searchers, other.searchers) &&
		(d.uid == other.uid || d.searchers[principal{posix.TagGroup, d.GID}] != 0)
}

// admitsAll reports whether every user to whom file can apply its entry for named may search d.
func (d restrictedDirectory) admitsAll(named principal, file accessList) bool {
	access, isListed := d.searchers[named]
	if named.tag == posix.TagUser && (isListed || named.id == d.uid) {
		return access != 0 || named.id == d.uid
	}
	isAdmittedGroup := named.tag == posix.TagGroup && access != 0
	for excluded, access := range d.searchers {
		if access != 0 {
			continue
		}
		// A user's entry precedes those of groups, which precede that of others. One group's permission suffices.
		_, isInFile := file[excluded]
		switch excluded.tag {
		case posix.TagUser:
			if named.tag != posix.TagUser && !isInFile {
				return false
			}
		case posix.TagGroup:
			if !isAdmittedGroup && (named != otherUsers || !isInFile) {
				return false
			}
		default:
			if !isAdmittedGroup {
				return false
			}
		}
	}
	return true
}

// removeExcluded returns r without the permissions of each entry that can apply to a user whom directory excludes.
func (r restriction) removeExcluded(directory restrictedDirectory) restriction {
	file, entries := r.listAccess(), posix.ACL(r.ACL).ListEntries()
	if !directory.admitsAll(otherUsers, file) {
		r.Mode &^= otherBits
	}
	if len(entries) == 0 {
		if !directory.admitsAll(principal{posix.TagGroup, r.GID}, file) {
			r.Mode &^= groupBits
		}
		return r
	}
	for index, entry := range entries {
		if named, isPrincipal := getPrincipal(entry, r.GID); isPrincipal && !directory.admitsAll(named, file) {
			entries[index].Access = 0
		}
	}
	r.ACL = posix.EncodeACL(entries...).WithMode(uint32(r.Mode))
	return r
}

// addDirectories adds to r, the restriction of the file at source, that of the directories above it that are not
// above destination.
func (r restriction) addDirectories(source, destination objectAddress) (restriction, error) {
	directories, err := source.bucket.readRestrictedDirectories(source.key.getParent(), func(directory string) bool {
		return source.bucket.name == destination.bucket.name &&
			(directory == "." || strings.HasPrefix(string(destination.key), directory+"/"))
	})
	if err != nil || len(directories) == 0 {
		return r, err
	}
	if r.Mode == 0 {
		for _, directory := range directories {
			found := restriction{GID: directory.GID, Mode: ownerPermissions}
			if directory.getModeWithoutACL()&searchableByGroup != 0 {
				found.Mode |= groupPermissions
			}
			r = r.combine(found)
		}
		return r, nil
	}
	ancestors, err := destination.readRestrictedAncestors()
	for _, directory := range directories {
		if !slices.ContainsFunc(ancestors, directory.hasSameSearchers) {
			r = r.removeExcluded(directory)
		}
	}
	return r, err
}
