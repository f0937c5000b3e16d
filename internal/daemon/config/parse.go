package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func parseFile(contents []byte) (*File, error) {
	file, err := decodeDocument[File](contents, false)
	if err != nil {
		return nil, err
	}
	return file, file.Validate()
}

// decodeDocument refuses unknown keys. With isSecret, its errors quote nothing from contents but keys.
func decodeDocument[Document any](contents []byte, isSecret bool) (*Document, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	if err != nil {
		return nil, err
	}
	text, file := string(decoded), new(Document)
	err = toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(file)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		if isSecret {
			return nil, fmt.Errorf("line %d, column %d: invalid syntax, type or repeated key; "+
				"expected text in quotes, and numbers without", line, column)
		}
		return nil, fmt.Errorf("line %d: %w: %q", line, invalid, strings.TrimSpace(strings.Split(text, "\n")[line-1]))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", findInvalidKey[Document](decoded), err)
	}
	var document map[string]any
	if err := toml.Unmarshal(decoded, &document); err != nil {
		return nil, err
	}
	return file, checkKeyCase("", document)
}

// checkKeyCase refuses keys that are not in lower case. The decoder matches them to fields regardless of case,
// but does not see two spellings as a repeated key, so one would override the other.
func checkKeyCase(prefix string, table map[string]any) error {
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if expected := strings.ToLower(key); key != expected {
			return fmt.Errorf("unknown key %q, expected %q", prefix+key, prefix+expected)
		}
		elements, _ := table[key].([]any)
		for _, value := range append(elements, table[key]) {
			section, _ := value.(map[string]any)
			if err := checkKeyCase(prefix+key+".", section); err != nil {
				return err
			}
		}
	}
	return nil
}

// findInvalidKey returns the first key whose value fails to decode on its own.
// The decoder gives no position when a value type refuses a number or a boolean.
func findInvalidKey[Document any](text []byte) string {
	var document map[string]any
	_ = toml.Unmarshal(text, &document) // The values before any syntax error are enough.
	isInvalid := func(name string, value any) bool {
		fragment, _ := toml.Marshal(map[string]any{name: value})
		return toml.Unmarshal(fragment, new(Document)) != nil
	}
	for _, name := range slices.Sorted(maps.Keys(document)) {
		section, _ := document[name].(map[string]any)
		for _, key := range slices.Sorted(maps.Keys(section)) {
			if isInvalid(name, map[string]any{key: section[key]}) {
				return name + "." + key
			}
		}
		if isInvalid(name, document[name]) {
			return name
		}
	}
	return "invalid file"
}
