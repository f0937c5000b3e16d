package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vulcan-fs/vulcan/internal/base/pathname"
)

// resolveRelativePath returns what relativePath names from directory, which may have symbolic links.
// Earlier releases removed ".." lexically, so an existing file at that path takes precedence.
func resolveRelativePath(directory, relativePath string) (string, error) {
	lexicalPath := filepath.Join(directory, relativePath)
	resolvedPath, _ := pathname.MakeAbsolute(directory + "/" + relativePath) // A directory before ".." may be absent.
	if resolvedPath == "" || resolvedPath == lexicalPath {
		return lexicalPath, nil
	}
	lexicalInfo, lexicalErr := os.Stat(lexicalPath)
	if errors.Is(lexicalErr, fs.ErrNotExist) {
		return resolvedPath, nil
	}
	if info, err := os.Stat(resolvedPath); err == nil && lexicalErr == nil && !os.SameFile(info, lexicalInfo) {
		return "", fmt.Errorf("%q has \"..\" after a symbolic link, and both %q and %q exist; use an absolute path",
			relativePath, resolvedPath, lexicalPath)
	}
	return lexicalPath, nil
}
