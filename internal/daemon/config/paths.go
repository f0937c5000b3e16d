package config

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/vulcan-fs/vulcan/internal/base/pathname"
)

// shellSyntax matches what a shell would expand. A service has neither the home nor the variables of the file's author.
var shellSyntax = regexp.MustCompile(`^~|\$[A-Za-z_{(]`)

type pathField struct {
	key  string
	path *string
}

func (f *File) listPathFields() []pathField {
	fields := []pathField{
		{"credentials_file", &f.CredentialsFile},
		{"authority_file", &f.AuthorityFile},
		{"data_directory", &f.DataDirectory},
		{"mount.path", &f.Mount.Path},
		{"client.disk_cache_directory", &f.Client.DiskCacheDirectory},
		{"meta.audit_log_file", &f.Meta.AuditLogFile},
	}
	for index := range f.DataDirectories {
		fields = append(fields, pathField{"data_directories", &f.DataDirectories[index]})
	}
	return fields
}

func hasInvisibleCharacters(text string) bool {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	return !utf8.ValidString(text) || strings.ContainsFunc(text, isUnprintable) || text != strings.TrimSpace(text)
}

// checkSyntax refuses a path that would name another file than its author expects.
func (field pathField) checkSyntax() error {
	switch path := *field.path; {
	case hasInvisibleCharacters(path):
		return fmt.Errorf("%s has %q, expected printable characters and no leading or trailing space", field.key, path)
	case shellSyntax.MatchString(path):
		return fmt.Errorf("%s has %q, but ~ and variables are not expanded; write the full path", field.key, path)
	}
	return nil
}

// makeAbsolute resolves a relative path against directory. If ".." leaves a symbolic link, a shell's cd and the kernel
// disagree about the result, and a node that chose the wrong one would start on an empty directory.
func (field pathField) makeAbsolute(directory string) error {
	path := *field.path
	if path == "" || filepath.IsAbs(path) {
		return nil
	}
	*field.path = filepath.Join(directory, path)
	index := strings.LastIndex("/"+path+"/", "/../")
	if index < 0 {
		return nil
	}
	prefix := directory + "/" + path[:index+len("..")]
	resolved, err := pathname.MakeAbsolute(prefix)
	if err != nil {
		return fmt.Errorf("%s has %q: %w", field.key, path, err)
	}
	if lexical, _ := filepath.EvalSymlinks(filepath.Clean(prefix)); lexical != resolved {
		return fmt.Errorf("%s has %q, which leaves a symbolic link and can mean %q or %q; write the full path",
			field.key, path, *field.path, filepath.Join(resolved, path[index+len(".."):]))
	}
	return nil
}
