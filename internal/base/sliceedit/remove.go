// Package sliceedit has the edits of slices that package slices lacks.
package sliceedit

import "slices"

// RemoveElement removes every occurrence of element in place, and returns the shortened slice.
func RemoveElement[T comparable](elements []T, element T) []T {
	return slices.DeleteFunc(elements, func(candidate T) bool { return candidate == element })
}
