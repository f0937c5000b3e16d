package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Duration is a non-negative duration with a unit, such as "90s". It is a
// struct so that a bare number is refused instead of read as nanoseconds.
type Duration struct {
	time.Duration
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 {
		return fmt.Errorf("%q is not a duration such as \"90s\" or \"24h\"", text)
	}
	return nil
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
	return s.Set(string(text))
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) {
	return []byte(s.String()), nil
}

// Set implements pflag.Value. It refuses a comma, which may be a decimal or a
// thousands separator.
func (s *ByteSize) Set(text string) error {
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
