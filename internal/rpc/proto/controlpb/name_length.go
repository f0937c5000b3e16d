package controlpb

import "github.com/vulcan-fs/vulcan/internal/base/fserr"

const maxNameBytes = 255

// CheckLength refuses a value of parameter that is too long for the control group to store.
func CheckLength(parameter, value string) error {
	if len(value) > maxNameBytes {
		return fserr.New(fserr.Invalid, "%s has %d bytes, expected at most %d", parameter, len(value), maxNameBytes)
	}
	return nil
}
