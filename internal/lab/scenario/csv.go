package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"sublet.example/sublet/grant"
)

// table is a CSV file of numbers.
type table struct {
	header []string
	rows   [][]float64
}

// parseTable reads a table. columns checks the header, and gives the range of each column.
func parseTable(text []byte, columns func(header []string) ([][2]float64, error)) (t table, err error) {
	r := csv.NewReader(bytes.NewReader(text))
	r.FieldsPerRecord = -1
	var ranges [][2]float64
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return t, err
		}
		for i := range cells {
			cells[i] = strings.TrimSpace(cells[i])
		}
		switch {
		case !slices.ContainsFunc(cells, func(s string) bool { return s != "" }): // A spreadsheet's blank row.
		case t.header == nil:
			t.header = cells
			if ranges, err = columns(cells); err != nil {
				err = fmt.Errorf("%w, and commas between the names, not %.60q", err, strings.Join(cells, ","))
			}
		default:
			err = t.add(cells, ranges)
		}
		if err != nil {
			line, _ := r.FieldPos(0)
			return t, fmt.Errorf("line %d: %w", line, err)
		}
	}
	if len(t.rows) == 0 {
		return t, errors.New("the file has no rows")
	}
	return t, nil
}

func (t *table) add(cells []string, ranges [][2]float64) error {
	if len(cells) != len(t.header) {
		return fmt.Errorf("has %d cells, and the header has %d", len(cells), len(t.header))
	}
	row := make([]float64, len(cells))
	for i, cell := range cells {
		var ok bool
		if row[i], ok = parseNumber(cell, ranges[i][0], ranges[i][1]); !ok {
			return fmt.Errorf("column %.60q must be a number from %.10g to %.10g, not %.60q",
				t.header[i], ranges[i][0], ranges[i][1], cell)
		}
	}
	t.rows = append(t.rows, row)
	return nil
}

// fromFile parses the file that v names, relative to the scenario's own.
func fromFile[T any](v value, parse func([]byte) (T, error)) (t T) {
	path := scalar(v, "a path", func(s string) (string, bool) { return s, s != "" })
	if v.d.err != nil {
		return t
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(v.d.file), path)
	}
	text, err := readFile(path, maxCSVBytes)
	if err != nil {
		v.fail("%q", err)
		return t
	}
	if t, err = parse(text); err != nil {
		v.fail("%q: %w", path, err)
	}
	return t
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func readTrace(v value) *Trace {
	key := v.keys("file", "speed", "gain", "start")
	file := key("file")
	if !file.is(yaml.ScalarNode, "a path") {
		return nil
	}
	if v.d.traces[file.node.Value] == nil {
		v.d.traces[file.node.Value] = fromFile(file, parseTrace)
	}
	if v.d.err != nil {
		return nil
	}
	t := *v.d.traces[file.node.Value]
	t.Speed = optional(key("speed"), 1, number, 1e-6, 1e5)
	t.Gain = optional(key("gain"), 1, number, 0, 1e6)
	t.Start = optional(key("start"), 0, duration, 0, maxDuration)
	return &t
}

func parseTrace(text []byte) (*Trace, error) {
	t, err := parseTable(text, func(header []string) ([][2]float64, error) {
		if len(header) < 2 || !strings.EqualFold(header[0], "seconds") || slices.Contains(header, "") {
			return nil, errors.New("the header must be seconds,NAME,... with a name for each series")
		}
		ranges := slices.Repeat([][2]float64{{0, 1e12}}, len(header))
		ranges[0][1] = maxDuration.Seconds()
		return ranges, nil
	})
	if err != nil {
		return nil, err
	}
	trace := &Trace{Names: t.header[1:], Series: make([][]Point, len(t.header)-1)}
	last, gap := time.Duration(0), time.Second
	for i, row := range t.rows {
		at := seconds(row[0] - t.rows[0][0])
		if i > 0 {
			if gap = at - last; gap <= 0 {
				return nil, fmt.Errorf("seconds must rise, but %v follows %v", row[0], t.rows[i-1][0])
			}
		}
		for k, share := range row[1:] {
			trace.Series[k] = append(trace.Series[k], Point{at, share})
		}
		last = at
	}
	trace.Length = last + gap
	for k, series := range trace.Series {
		trace.Series[k] = append(series, Point{trace.Length, series[0].Share})
	}
	return trace, nil
}

func readTaskFile(v value) []Line {
	key := v.keys("file", "max_duration")
	longest := optional(key("max_duration"), maxDuration, duration, time.Millisecond, maxDuration)
	return fromFile(key("file"), func(text []byte) ([]Line, error) { return parseTasks(text, longest) })
}

// parseTasks makes a line of each distinct size. Its Share is a count of rows.
func parseTasks(text []byte, longest time.Duration) ([]Line, error) {
	t, err := parseTable(text, func(header []string) ([][2]float64, error) {
		if !slices.EqualFunc(header, []string{"cpu_cores", "memory_mib", "seconds"}, strings.EqualFold) {
			return nil, errors.New("the header must be cpu_cores,memory_mib,seconds with no other column")
		}
		return [][2]float64{{minCores, MaxCores}, {1, float64(maxMemory / grant.MiB)}, {0, maxDuration.Seconds()}}, nil
	})
	if err != nil {
		return nil, err
	}
	var lines []Line
	bySize := map[grant.Resources]int{}
	for _, row := range t.rows {
		size := grant.Resources{CPU: milli(row[0]), Memory: grant.Bytes(row[1] * float64(grant.MiB))}
		i, ok := bySize[size]
		if !ok {
			i, bySize[size] = len(lines), len(lines)
			lines = append(lines, Line{Request: size})
		}
		lines[i].Share++
		lines[i].Times = append(lines[i].Times, min(max(seconds(row[2]), time.Millisecond), longest))
	}
	return lines, nil
}
