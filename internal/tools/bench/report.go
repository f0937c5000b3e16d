package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/dustin/go-humanize"
)

// Report is the result of a run, merged over all workers.
type Report struct {
	Workload    string  `json:"workload"`
	Seed        uint64  `json:"seed"`
	Scale       float64 `json:"scale"`
	MountCount  int     `json:"mount_count"`
	WorkerCount int     `json:"worker_count"`
	// Figures are the workload's headline numbers, such as jobs_per_hour.
	Figures map[string]float64 `json:"figures"`
	Phases  []Statistics       `json:"phases"`
	// Calls describes the system calls of the timed phases, by descending total time.
	Calls []Statistics `json:"calls"`
	// CallP999Milliseconds is the 99.9th percentile of all those calls together.
	CallP999Milliseconds float64 `json:"call_p999_ms"`
	Outcome
}

// Outcome holds the failures and the longest stall of a run.
type Outcome struct {
	// FailedJobs counts jobs, operations and checks that ended in an error or a wrong answer.
	FailedJobs   int `json:"failed_jobs"`
	WrongAnswers int `json:"wrong_answers"`
	// Errors holds the messages of the first failures.
	Errors      []string `json:"errors,omitempty"`
	LongestCall Call     `json:"longest_call"`
}

// Call is one system call.
type Call struct {
	Name         string    `json:"name"`
	Path         string    `json:"path"`
	Start        time.Time `json:"start"`
	Milliseconds float64   `json:"ms"`
}

// Statistics describes a timed phase or a kind of system call. Rates apply to phases only.
type Statistics struct {
	Name  string `json:"name"`
	Count int64  `json:"count"`
	// Seconds is the time to the last operation of a phase, or the sum of a call's latencies.
	Seconds          float64 `json:"seconds"`
	RatePerSecond    float64 `json:"rate_per_second,omitempty"`
	BytesPerSecond   float64 `json:"bytes_per_second,omitempty"`
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
}

// Err returns an error if a job failed or an answer was wrong.
func (r *Report) Err() error {
	if r.FailedJobs == 0 {
		return nil
	}
	return fmt.Errorf("%s had %d failed jobs, %d of them with wrong answers; the first: %s",
		r.Workload, r.FailedJobs, r.WrongAnswers, r.Errors[0])
}

// GetPhase returns the named phase, or zero values if it did not run.
func (r *Report) GetPhase(name string) Statistics {
	for _, p := range r.Phases {
		if p.Name == name {
			return p
		}
	}
	return Statistics{}
}

// setRatio adds a figure, unless it is undefined.
func (r *Report) setRatio(name string, numerator, denominator float64) {
	if denominator != 0 {
		r.Figures[name] = numerator / denominator
	}
}

func (o *Outcome) add(other Outcome) {
	o.FailedJobs += other.FailedJobs
	o.WrongAnswers += other.WrongAnswers
	o.Errors = append(o.Errors, other.Errors[:min(len(other.Errors), maxErrorCount-len(o.Errors))]...)
	if other.LongestCall.Milliseconds > o.LongestCall.Milliseconds {
		o.LongestCall = other.LongestCall
	}
}

func (r *Report) addMeasurements(workers []measurements) (err error) {
	var phases, calls []seriesData
	for _, worker := range workers {
		r.add(worker.Outcome)
		phases = append(phases, worker.Phases...)
		calls = append(calls, worker.Calls...)
	}
	r.Figures = map[string]float64{}
	if r.Phases, err = mergeSeries(phases); err != nil {
		return err
	}
	if r.Calls, err = mergeSeries(calls); err != nil {
		return err
	}
	slices.SortFunc(r.Calls, func(a, b Statistics) int { return cmp.Compare(b.Seconds, a.Seconds) })
	for index := range calls {
		calls[index].Name = ""
	}
	all, err := mergeSeries(calls)
	if len(all) > 0 {
		r.CallP999Milliseconds = all[0].P999Milliseconds
	}
	return err
}

// mergeSeries combines series of the same name, in order of first appearance.
// A phase lasts as long as on its slowest worker.
func mergeSeries(all []seriesData) ([]Statistics, error) {
	var totals []seriesData
	histograms := map[string]*hdrhistogram.Histogram{}
	for _, data := range all {
		histogram, err := hdrhistogram.Decode(data.Histogram)
		if err != nil {
			return nil, fmt.Errorf("decode the histogram of %q: %w", data.Name, err)
		}
		index := slices.IndexFunc(totals, func(total seriesData) bool { return total.Name == data.Name })
		if index < 0 {
			totals = append(totals, data)
			histograms[data.Name] = histogram
			continue
		}
		histograms[data.Name].Merge(histogram)
		totals[index].ByteCount += data.ByteCount
		totals[index].Elapsed = max(totals[index].Elapsed, data.Elapsed)
	}
	statistics := make([]Statistics, len(totals))
	for index, total := range totals {
		statistics[index] = computeStatistics(total, histograms[total.Name])
	}
	return statistics, nil
}

func computeStatistics(total seriesData, microseconds *hdrhistogram.Histogram) Statistics {
	s := Statistics{
		Name:             total.Name,
		Count:            microseconds.TotalCount(),
		Seconds:          microseconds.Mean() * float64(microseconds.TotalCount()) / 1e6,
		P50Milliseconds:  float64(microseconds.ValueAtQuantile(50)) / 1000,
		P99Milliseconds:  float64(microseconds.ValueAtQuantile(99)) / 1000,
		MaxMilliseconds:  float64(microseconds.Max()) / 1000,
		P999Milliseconds: float64(microseconds.ValueAtQuantile(99.9)) / 1000,
	}
	if total.Elapsed > 0 {
		s.Seconds = total.Elapsed.Seconds()
		s.RatePerSecond = float64(s.Count) / s.Seconds
		s.BytesPerSecond = float64(total.ByteCount) / s.Seconds
	}
	return s
}

// WriteText prints the phases, the figures and the outcome.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%s: scale %g, seed %d, %d mounts, %d worker(s)\n\n",
		r.Workload, r.Scale, r.Seed, r.MountCount, r.WorkerCount)
	writeTable(output, "phase", r.Phases)
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(output, "%s: %s\n", strings.ReplaceAll(name, "_", " "), formatNumber(r.Figures[name]))
	}
	if call := r.LongestCall; call.Name != "" {
		fmt.Fprintf(output, "p99.9 of all calls: %s ms\n", formatNumber(r.CallP999Milliseconds))
		fmt.Fprintf(output, "longest call: %s ms (%s %s)\n", formatNumber(call.Milliseconds), call.Name, call.Path)
	}
	fmt.Fprintf(output, "failed jobs: %d\nwrong answers: %d\n", r.FailedJobs, r.WrongAnswers)
	for _, message := range r.Errors {
		fmt.Fprintf(output, "  %s\n", message)
	}
}

// WriteCalls prints the latencies of each kind of system call.
func (r *Report) WriteCalls(output io.Writer) {
	writeTable(output, "call", r.Calls)
}

func writeTable(output io.Writer, title string, rows []Statistics) {
	if len(rows) == 0 {
		return
	}
	nameWidth := len(title)
	for _, row := range rows {
		nameWidth = max(nameWidth, len(row.Name))
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%-*s\tcount\tseconds\tper second\tMB/s\tp50 ms\tp99 ms\tmax ms\t\n", nameWidth, title)
	for _, row := range rows {
		fmt.Fprintf(table, "%-*s\t%s\t", nameWidth, row.Name, humanize.Comma(row.Count))
		for _, value := range []float64{row.Seconds, row.RatePerSecond, row.BytesPerSecond / 1e6,
			row.P50Milliseconds, row.P99Milliseconds, row.MaxMilliseconds} {
			if value == 0 {
				fmt.Fprint(table, "-\t")
			} else {
				fmt.Fprintf(table, "%s\t", formatNumber(value))
			}
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
	table.Flush()
}

// formatNumber keeps at least three significant digits.
func formatNumber(value float64) string {
	if value >= 100 {
		return humanize.Comma(int64(value + 0.5))
	}
	return fmt.Sprintf("%.3g", value)
}
