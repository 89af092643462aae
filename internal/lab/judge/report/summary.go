package report

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/check"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	summaryVersion = 1
	// maxSummary bounds a saved summary, unpacked.
	maxSummary = 1 << 30
)

// Summary is all that a judge keeps of a run, or of its part of one. Its size does not depend on the number of
// nodes. The summaries of a run's parts merge, in any order, into what one judge of the whole would have made.
type Summary struct{ data summaryData }

type summaryData struct {
	Version int
	Run     *history.Run
	Faults  []history.Fault // With their nodes left out.

	Nodes      int // How many were judged.
	Schedulers int // How many judges took the scheduler's own figures. One for each cluster must.
	Finished   bool
	End        time.Duration

	Findings check.Findings
	// Cells is indexed by group, then period. A last row holds what belongs to no group.
	Cells   [][]cell
	Points  []point
	Sizes   []sizeCell
	Jobs    []jobCell // Indexed as Run.Jobs.
	Brokers *BrokerUse
}

// sizeCell is the tasks of one size, after the warm-up.
type sizeCell struct {
	Size                       grant.Resources
	Arrived, Started, Finished int64
	Wait                       histogram
}

func newSummary(run *history.Run) *Summary {
	d := summaryData{
		Version: summaryVersion, Run: run, Cells: make([][]cell, len(run.Groups)+1), Jobs: make([]jobCell, len(run.Jobs)),
		Points: make([]point, (run.Duration+pointLength(run)-1)/pointLength(run)),
	}
	for i := range d.Cells {
		d.Cells[i] = make([]cell, periodsOf(run).tail()+1)
	}
	return &Summary{d}
}

// Merge adds the summary of another part of the same run.
func (s *Summary) Merge(other *Summary) error {
	d, o := &s.data, &other.data
	if !reflect.DeepEqual(d.Run, o.Run) {
		return errors.New("the summaries are of different runs")
	}
	d.Nodes, d.Schedulers = d.Nodes+o.Nodes, d.Schedulers+o.Schedulers
	d.Finished, d.End = d.Finished && o.Finished, max(d.End, o.End)
	d.Findings.Merge(&o.Findings)
	d.addFaults(o.Faults...)
	for group := range o.Cells {
		for period := range o.Cells[group] {
			d.Cells[group][period].merge(&o.Cells[group][period])
		}
	}
	for i := range o.Points {
		d.Points[i].merge(&o.Points[i])
	}
	if o.Schedulers > 0 {
		d.Brokers = o.Brokers
	}
	for i := range o.Jobs {
		d.Jobs[i].merge(&o.Jobs[i])
	}
	for i := range o.Sizes {
		d.addSize(&o.Sizes[i])
	}
	return nil
}

// addSize keeps Sizes in order of memory, then CPU.
func (d *summaryData) addSize(o *sizeCell) {
	i, found := slices.BinarySearchFunc(d.Sizes, o.Size, func(c sizeCell, size grant.Resources) int {
		return cmp.Or(cmp.Compare(c.Size.Memory, size.Memory), cmp.Compare(c.Size.CPU, size.CPU))
	})
	if !found {
		d.Sizes = slices.Insert(d.Sizes, i, sizeCell{Size: o.Size})
	}
	c := &d.Sizes[i]
	c.Arrived, c.Started, c.Finished = c.Arrived+o.Arrived, c.Started+o.Started, c.Finished+o.Finished
	c.Wait.merge(&o.Wait)
}

// addFaults keeps the faults for the charts. Each part may record the same fault, a moment apart.
func (d *summaryData) addFaults(faults ...history.Fault) {
	for _, f := range faults {
		f.Nodes, f.Brokers = nil, nil
		f.At = f.At.Truncate(time.Second)
		i, found := slices.BinarySearchFunc(d.Faults, f, compareFaults)
		if found {
			d.Faults[i].Until = max(d.Faults[i].Until, f.Until)
		} else {
			d.Faults = slices.Insert(d.Faults, i, f)
		}
	}
}

// Save writes s to a file, as gzipped JSON.
func (s *Summary) Save(path string) error {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(zip).Encode(&s.data), zip.Close()); err != nil {
		return fmt.Errorf("save summary: %w", err)
	}
	return renameio.WriteFile(path, packed.Bytes(), 0o644)
}

// LoadSummary reads a file that Save wrote.
func LoadSummary(path string) (*Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // Only read from.
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("summary %q: %w", path, err)
	}
	s, err := decodeSummary(io.LimitReader(zip, maxSummary))
	if err != nil {
		return nil, fmt.Errorf("summary %q: %w", path, err)
	}
	return s, nil
}

func decodeSummary(r io.Reader) (*Summary, error) {
	text, err := io.ReadAll(r) // To the end, where gzip checks its sum.
	if err != nil {
		return nil, err
	}
	var s Summary
	if err := json.Unmarshal(text, &s.data); err != nil {
		return nil, err
	}
	return &s, s.data.validate()
}

func (d *summaryData) validate() error {
	if d.Version != summaryVersion || d.Run == nil {
		return fmt.Errorf("it is not a summary of version %d", summaryVersion)
	}
	if err := d.Run.Validate(); err != nil {
		return err
	}
	length, services := pointLength(d.Run), len(d.Run.Services)
	ok := len(d.Cells) == len(d.Run.Groups)+1 && len(d.Points) == int((d.Run.Duration+length-1)/length)
	for _, row := range d.Cells {
		ok = ok && len(row) == periodsOf(d.Run).tail()+1
		for i := range row {
			ok = ok && row[i].valid(services)
		}
	}
	for i := range d.Points {
		ok = ok && len(d.Points[i].Latency) <= services
	}
	for i := range d.Sizes {
		ok = ok && d.Sizes[i].Wait.valid()
	}
	ok = ok && len(d.Jobs) == len(d.Run.Jobs)
	for i := range d.Jobs {
		ok = ok && d.Jobs[i].Turnaround.valid()
	}
	for _, v := range d.Findings.Examples {
		ok = ok && v.Node >= 0 && v.Node < d.Run.Nodes()
	}
	if !ok {
		return errors.New("its tables don't fit its run")
	}
	return nil
}

func (c *cell) valid(services int) bool {
	return len(c.Services) <= services &&
		!slices.ContainsFunc(c.Measures[:], func(h histogram) bool { return !h.valid() }) &&
		!slices.ContainsFunc(c.Services, func(s serviceCell) bool { return !s.Latency.valid() || !s.Alone.valid() })
}
