package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
)

const repositoryRoot = "../.."

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern = regexp.MustCompile(`[^\w\- ]`)
	flagUsagePattern   = regexp.MustCompile(`(?m)^ +(?:-\w, )?(--[\w-]+)`)
)

// readPage returns a Markdown file without its code blocks. path is relative to repositoryRoot.
func readPage(t *testing.T, path string) string {
	contents, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(contents), "")
}

// listAnchors returns the anchors that GitHub gives to the headings of page.
func listAnchors(page string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(strings.ToLower(page), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(match[1], ""), " ", "-"))
	}
	return anchors
}

func listSubcommands(parent *cobra.Command) []*cobra.Command {
	var commands []*cobra.Command
	for _, command := range parent.Commands() {
		commands = append(append(commands, command), listSubcommands(command)...)
	}
	return commands
}

func TestDocsNameEveryCommandAndFlag(t *testing.T) {
	pages := readPage(t, "docs/reference/cli.md") + readPage(t, "docs/reference/benchmarks.md")
	for _, command := range listSubcommands(newRootCommand(&globalOptions{})) {
		names := []string{strings.TrimPrefix(command.CommandPath(), "vulcan ")}
		for _, match := range flagUsagePattern.FindAllStringSubmatch(command.LocalFlags().FlagUsages(), -1) {
			names = append(names, match[1])
		}
		for _, name := range names {
			isDocumented := regexp.MustCompile("[` ]" + name + "[` ]").MatchString(pages)
			assert.True(t, isDocumented, "docs/reference/cli.md lacks %q of %q", name, command.CommandPath())
		}
	}
}

func TestDocsNameEveryConfigurationKey(t *testing.T) {
	page := readPage(t, "docs/reference/configuration.md")
	var checkSection func(heading string, sectionType reflect.Type)
	checkSection = func(heading string, sectionType reflect.Type) {
		_, section, _ := strings.Cut(page, "\n## "+heading)
		section, _, _ = strings.Cut(section, "\n## ")
		for _, field := range reflect.VisibleFields(sectionType) {
			key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
			if subheading := "`[" + key + "]`"; strings.Contains(page, subheading) {
				checkSection(subheading, field.Type)
				continue
			}
			isDocumented := strings.Contains(section, "`"+key+"`")
			assert.True(t, isDocumented, "docs/reference/configuration.md lacks the key %q under %s", key, heading)
		}
	}
	checkSection("All roles", reflect.TypeFor[config.File]())
}

func TestDocsLinksResolve(t *testing.T) {
	paths := []string{"README.md", "CHANGELOG.md"}
	readme := readPage(t, "README.md")
	addPage := func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".md") {
			assert.True(t, strings.Contains(readme, "("+path+")"), "README.md has no link to %s", path)
			paths = append(paths, path)
		}
		return err
	}
	require.NoError(t, fs.WalkDir(os.DirFS(repositoryRoot), "docs", addPage))
	require.Contains(t, paths, "docs/reference/formats/raft.md")
	for _, path := range paths {
		for _, link := range linkPattern.FindAllStringSubmatch(readPage(t, path), -1) {
			relativePath, anchor, hasAnchor := strings.Cut(link[1], "#")
			target := path
			if relativePath != "" {
				target = filepath.Join(filepath.Dir(path), relativePath)
			}
			_, err := os.Stat(filepath.Join(repositoryRoot, target))
			if assert.NoError(t, err, "%s links to %s", path, link[1]) && hasAnchor {
				assert.Contains(t, listAnchors(readPage(t, target)), anchor, "%s links to %s", path, link[1])
			}
		}
	}
}
