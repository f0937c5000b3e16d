package config

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/xhit/go-str2duration/v2"
)

// minUnitlessBytes is the least size, other than 0, that a file may give without a unit.
// The author of a smaller number almost certainly meant a larger unit than bytes.
const minUnitlessBytes = 1 << 20

var (
	durationUnit = regexp.MustCompile(`[\s\p{Z}]*\pL+[\s\p{Z}]*`)
	// durationSymbolByName has the units that people spell out.
	durationSymbolByName = map[string]string{
		"sec": "s", "second": "s", "seconds": "s", "min": "m", "minute": "m", "minutes": "m",
		"hour": "h", "hours": "h", "day": "d", "days": "d", "week": "w", "weeks": "w",
	}
	// bitUnit matches the symbols of bits, such as "Mb" and "Gib". In "mb", the case means nothing.
	bitUnit = regexp.MustCompile(`[KMGTPE]i?b\b`)
)

// Duration is a non-negative duration with a unit, such as "90s". It is a
// struct so that a bare number is refused instead of read as nanoseconds.
type Duration struct {
	time.Duration
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = ParseDuration(string(text))
	return err
}

// ParseDuration is like time.ParseDuration, but adds the units d (24 hours) and w, and refuses a negative value.
// A unit may follow a space and be spelled out, as in "7 days".
func ParseDuration(text string) (time.Duration, error) {
	normalized := durationUnit.ReplaceAllStringFunc(strings.TrimSpace(text), func(unit string) string {
		unit = strings.TrimSpace(unit)
		return cmp.Or(durationSymbolByName[unit], unit)
	})
	duration, err := str2duration.ParseDuration(normalized)
	if err != nil || duration < 0 {
		return 0, fmt.Errorf(`%q is not a duration such as "90s", "24h" or "7d"`, text)
	}
	return duration, nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) {
	return []byte(d.String()), nil
}

// ByteSize is a number of bytes with an optional unit, such as "512 MiB".
// It is also a command-line flag value.
type ByteSize struct {
	Bytes int64
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	if number, err := strconv.ParseFloat(strings.TrimSpace(string(text)), 64); err == nil && requiresUnit(number) {
		return fmt.Errorf(`the size %[1]v needs a unit, such as "%[1]v GiB" or "%[1]v B"`, string(text))
	}
	return s.Set(string(text))
}

func requiresUnit(byteCount float64) bool {
	return byteCount > 0 && byteCount < minUnitlessBytes
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) {
	if requiresUnit(float64(s.Bytes)) {
		return []byte(s.String() + " B"), nil
	}
	return []byte(s.String()), nil
}

// Set implements pflag.Value. It refuses a comma, which may be a decimal or a
// thousands separator.
func (s *ByteSize) Set(text string) error {
	if unit := bitUnit.FindString(text); unit != "" {
		return fmt.Errorf("%q is in bits, expected a unit of bytes such as %q", text, strings.TrimSuffix(unit, "b")+"B")
	}
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("%q is not a size such as \"512 MiB\" or \"1.5 TB\"", text)
	}
	s.Bytes = int64(byteCount)
	return nil
}

func (s ByteSize) String() string {
	return strconv.FormatInt(s.Bytes, 10)
}

// Type implements pflag.Value.
func (ByteSize) Type() string {
	return "size"
}
