package fuse

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/handover"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The processes of one connection serve the same callers, so a reload that would change a setting is refused.

const optionPrefix = "the option "

// listFixedSettings returns what the processes of one connection must agree on. Other releases compare its names.
func (fs *fileSystem) listFixedSettings() map[string]string {
	namespace, _ := os.Readlink("/proc/self/ns/pid") // Without /proc, neither process has one.
	settings := listFixedOptions(fs.options)
	maps.Copy(settings, map[string]string{
		"the cluster":           fs.client.Control.GetMap().ClusterID(),
		"the mounted inode":     fmt.Sprint(fs.helperDirectory.node.inode.number),
		"the mount flags":       strings.Join(buildMountOptions(fs.options).Options, ","),
		"the PID namespace":     namespace,
		"the key mount.gateway": fmt.Sprint(fs.options.IsGateway),
	})
	// A restore keeps the cluster id, and reuses the inode numbers of the kernel's directories.
	settings["the time of the last backup restore"] = ""
	if restoredNs := fs.client.Control.GetMap().Record().RestoredNs; restoredNs != 0 {
		settings["the time of the last backup restore"] = fmt.Sprint(restoredNs)
	}
	return settings
}

// listFixedOptions returns each exported field of options without the tag reload:"free". A zero value is "".
func listFixedOptions(options Options) map[string]string {
	settings := make(map[string]string)
	for _, field := range reflect.VisibleFields(reflect.TypeOf(options)) {
		if !field.IsExported() || field.Tag.Get("reload") == "free" {
			continue
		}
		settings[optionPrefix+field.Name] = ""
		if value := reflect.ValueOf(options).FieldByIndex(field.Index); !value.IsZero() {
			settings[optionPrefix+field.Name] = fmt.Sprint(value)
		}
	}
	return settings
}

// getRunningSettings returns the settings of the process that reads the requests. Release 0.6.0 reports no options,
// so the one whose loss gives access is read from its arguments.
func getRunningSettings(takeover *handover.Takeover) map[string]string {
	const name = optionPrefix + "RootSquash"
	settings := maps.Clone(takeover.Settings)
	if _, isReported := settings[name]; !isReported && slices.ContainsFunc(
		procfs.ReadArguments(threadID(takeover.GetReaderPID())),
		func(argument string) bool { return argument == "--root-squash" || argument == "--root-squash=true" }) {
		settings[name] = "true"
	}
	return settings
}

// checkSettings fails unless next has each of the running settings. A release can add further ones.
func checkSettings(running, next map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(running)) {
		if running[name] != next[name] {
			return fmt.Errorf("%s would change from %q to %q, which needs a restart; to keep it, pass the flags of "+
				"the running mount", name, running[name], next[name])
		}
	}
	return nil
}
