package main

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// File names are bytes that any user chooses. This file keeps them from acting on a
// terminal, forging lines, or losing bytes in JSON.

// escapeText replaces invalid UTF-8, control characters and invisible characters, such as
// bidirectional overrides, with Go's escape sequences.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range strings.Split(text, "") {
		if character != `"` && character != `\` {
			quoted := strconv.QuoteToGraphic(character)
			character = quoted[1 : len(quoted)-1]
		}
		escaped.WriteString(character)
	}
	return escaped.String()
}

// formatPath quotes a path that would not print as itself on one line, or that looks quoted.
func formatPath(path string) string {
	if escapeText(path) != path || strings.HasPrefix(path, `"`) {
		return strconv.Quote(path)
	}
	return path
}

// formatError returns the message of err as one printable line.
func formatError(err error) string {
	return escapeText(flattenError(err))
}

// flattenError returns the message of err with semicolons for the newlines of errors.Join.
func flattenError(err error) string {
	var causes []error
	switch wrapper := err.(type) { //nolint:errorlint // This function visits each level itself.
	case interface{ Unwrap() []error }:
		causes = wrapper.Unwrap()
	case interface{ Unwrap() error }:
		causes = []error{wrapper.Unwrap()}
	}
	message := err.Error()
	for _, cause := range causes {
		if cause != nil {
			message = strings.Replace(message, cause.Error()+"\n", cause.Error()+"; ", 1)
			message = strings.Replace(message, cause.Error(), flattenError(cause), 1)
		}
	}
	return message
}

// rawPath is embedded in a JSON object that has the field "path".
type rawPath struct {
	// PathBase64 is set if the path is not UTF-8, whose invalid bytes a JSON string replaces.
	PathBase64 []byte `json:"path_base64,omitempty"`
}

func newRawPath(path string) rawPath {
	if utf8.ValidString(path) {
		return rawPath{}
	}
	return rawPath{[]byte(path)}
}
