package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/vulcan-fs/vulcan/client"
)

// newProgressBar returns a bar on stderr that is visible only on a terminal.
// A total of -1 is unknown.
func newProgressBar(description string, total int64, extraOptions ...progressbar.Option) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total, append([]progressbar.Option{
		progressbar.OptionSetDescription(description),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100 * time.Millisecond),
		progressbar.OptionClearOnFinish(),
	}, extraOptions...)...)
}

// printResult writes result to stdout: as JSON with --json, and otherwise
// through writeText.
func (o *globalOptions) printResult(result any, writeText func(io.Writer)) error {
	if o.json {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	output := bufio.NewWriter(os.Stdout)
	writeText(output)
	return output.Flush()
}

// printMessage is printResult for a protobuf message.
func (o *globalOptions) printMessage(message proto.Message, writeText func(io.Writer)) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	return o.printResult(json.RawMessage(encoded), writeText)
}

func (o *globalOptions) printCopyResult(verb string, result client.CopyResult) error {
	return o.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "%s %s\n", verb, formatTreeSize(result.FileCount, result.DirectoryCount, result.Bytes))
	})
}

func formatTreeSize(fileCount, directoryCount, byteCount int64) string {
	return fmt.Sprintf("%s and %s (%s)", english.Plural(int(fileCount), "file", ""),
		english.Plural(int(directoryCount), "directory", "directories"), humanize.IBytes(uint64(byteCount)))
}

// newTableWriter aligns tab-separated columns. The caller must flush it.
func newTableWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}
