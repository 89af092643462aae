package scenario

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/textfile"
)

// fromFile parses the file that v names, relative to the scenario's own.
func fromFile[T any](v value, parse func([]byte) (T, error)) (t T) {
	path := scalar(v, "a path", func(s string) (string, bool) { return s, s != "" })
	if v.d.err != nil {
		return t
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(filepath.Dir(v.d.file), path)
	}
	text, err := textfile.Read(path, maxCSVBytes)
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

var numeral = regexp.MustCompile(`^[-+]?[.,]?\d[-+\d.,eE %]*$`)

func parseTrace(text []byte) (*Trace, error) {
	t, err := parseTable(text, "seconds")
	if errors.Is(err, errNoHeader) {
		return nil, fmt.Errorf("%w: it must be seconds,NAME,... with a name for each series", err)
	} else if err != nil {
		return nil, err
	}
	trace, columns := &Trace{}, []numberColumn{{t.column("seconds"), 0, maxDuration.Seconds()}}
	for i, name := range t.header {
		// A column of notes is no series, nor are the row numbers that pandas and R put first, under no name.
		hasNumber := func(r row) bool { return numeral.MatchString(r.cells[i]) }
		if i == columns[0].index || i == 0 && name == "" || !slices.ContainsFunc(t.rows, hasNumber) {
			continue
		} else if name == "" {
			return nil, fmt.Errorf("column %d has no name", i+1)
		}
		trace.Names, columns = append(trace.Names, name), append(columns, numberColumn{i, 0, 1e12})
	}
	if len(trace.Names) == 0 {
		return nil, errors.New("no column but seconds has numbers")
	}
	rows, err := t.numbers(columns)
	if err != nil {
		return nil, err
	}
	trace.Series = make([][]Point, len(trace.Names))
	last, gap := time.Duration(0), time.Second
	for i, row := range rows {
		at := seconds(row[0] - rows[0][0])
		if i > 0 {
			if gap = at - last; gap <= 0 {
				return nil, fmt.Errorf("line %d: seconds must rise, but %v follows %v", t.rows[i].line, row[0], rows[i-1][0])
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
	t, err := parseTable(text, "cpu_cores", "memory_mib", "seconds")
	if errors.Is(err, errNoHeader) {
		return nil, fmt.Errorf("%w: it must have the columns cpu_cores, memory_mib and seconds", err)
	} else if err != nil {
		return nil, err
	}
	rows, err := t.numbers([]numberColumn{
		{t.column("cpu_cores"), minCores, MaxCores},
		{t.column("memory_mib"), 1, float64(maxMemory / grant.MiB)},
		{t.column("seconds"), 0, maxDuration.Seconds()},
	})
	if err != nil {
		return nil, err
	}
	var lines []Line
	bySize := map[grant.Resources]int{}
	for _, row := range rows {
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
