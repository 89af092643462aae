// Package jsoncodec replaces Connect's JSON codec, which drops unknown keys: a misspelt "deadline" would run without one.
// It also writes zero values and the .proto's own field names, so that a script reads what the reference shows.
//
// It and the Protobuf codec beside it refuse a request with too many entries before they decode it.
package jsoncodec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/entries"
)

// maxJSONDepth is well past the deepest message of the API.
const maxJSONDepth = 16

// Option makes a handler use the codecs.
func Option() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(codec{"json"}), connect.WithCodec(codec{"json; charset=utf-8"}), connect.WithCodec(binary{}))
}

type codec struct{ name string }

func (c codec) Name() string { return c.name }

func (codec) Marshal(v any) ([]byte, error) {
	m, ok := v.(proto.Message)
	if !ok {
		return nil, fmt.Errorf("%T is not a message", v)
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m)
}

func (codec) Unmarshal(data []byte, v any) error {
	m, ok := v.(proto.Message)
	if !ok {
		return fmt.Errorf("%T is not a message", v)
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	if err := entries.CheckJSON(data); err != nil {
		return err
	}
	if err := (protojson.UnmarshalOptions{RecursionLimit: maxJSONDepth}).Unmarshal(data, m); err != nil {
		return nameTheField(data, err)
	}
	return nil
}

var (
	placedError = regexp.MustCompile(`(?s)\(line (\d+):(\d+)\): (.*)`)
	valueError  = regexp.MustCompile(`^(unexpected token|invalid value|invalid google)`)
)

// nameTheField turns the line and column of a protojson error into a path. It leaves out the value, which may be
// a secret, since callers log their errors.
func nameTheField(data []byte, err error) error {
	parts := placedError.FindStringSubmatch(err.Error())
	if parts == nil {
		return err
	}
	line, _ := strconv.Atoi(parts[1])
	column, _ := strconv.Atoi(parts[2])
	problem := parts[3]
	if valueError.MatchString(problem) {
		problem = "the value is malformed, or of the wrong type"
	}
	return fmt.Errorf("%s: %s", container.Clip(pathAt(data, offsetOf(data, line, column))), container.Clip(problem))
}

// offsetOf counts lines and characters from one.
func offsetOf(data []byte, line, column int) int {
	for offset, r := range string(data) {
		switch {
		case line == 1 && column == 1:
			return offset
		case line == 1:
			column--
		case r == '\n':
			line--
		}
	}
	return len(data)
}

// pathAt returns the path of the token that starts at offset, or as much of it as the syntax allows.
func pathAt(data []byte, offset int) string {
	w := jsonWalk{json.NewDecoder(bytes.NewReader(data)), int64(offset)}
	w.UseNumber()
	if path, _ := w.value(""); path != "" {
		return strings.TrimPrefix(path, ".")
	}
	return "the body"
}

type jsonWalk struct {
	*json.Decoder
	offset int64
}

func (w jsonWalk) next() (token json.Token, found bool) {
	token, err := w.Token()
	return token, err != nil || w.InputOffset() > w.offset
}

// value reads one value. It goes no deeper than protojson did before it failed.
func (w jsonWalk) value(path string) (string, bool) {
	open, found := w.next()
	if _, nested := open.(json.Delim); found || !nested {
		return path, found
	}
	for i := 0; w.More(); i++ {
		child := fmt.Sprintf("%s[%d]", path, i)
		if open == json.Delim('{') {
			key, found := w.next()
			if key == nil {
				return path, true
			}
			if child = fmt.Sprintf("%s.%s", path, key); found {
				return child, true
			}
		}
		if at, found := w.value(child); found {
			return at, true
		}
	}
	_, found = w.next()
	return path, found
}
