// Phases reads a saved history, and says where the time went after one change of load: when half, 90% and the last of a group's
// nodes were through each phase, and how long each leg of a single request took.
//
//	go run ./internal/lab/judge/phases -group checkout -from 2m30s -for 20s HISTORY...
package main

import (
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strconv"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/ops/terminal"
)

func main() {
	group := flag.String("group", "", "the group of nodes whose load changes")
	from := flag.Duration("from", 0, "when it begins to change")
	span := flag.Duration("for", 20*time.Second, "how long to follow it; the last quarter of this counts as settled")
	perNode := flag.Bool("nodes", false, "print each node's times as CSV, to see what the last ones share")
	flag.Parse()
	log.SetFlags(0)
	r, err := read(*group, window{*from, *from + *span}, flag.Args())
	if err != nil {
		log.Fatal(err)
	}
	write := r.writeTables
	if *perNode {
		write = r.writeNodes
	}
	if err := write(os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func read(group string, w window, dirs []string) (*record, error) {
	if w.until <= w.from {
		return nil, errors.New("-for must be above zero")
	}
	saved, err := history.Open(dirs...)
	if err != nil {
		return nil, err
	}
	defer saved.Close()
	r, err := newRecord(saved.Run, group, w)
	if err != nil {
		return nil, err
	}
	return r, saved.Play(r)
}

func (r *record) writeTables(w io.Writer) error {
	nodes := terminal.NewTable("PHASE", "NODES", "HALF", "90%", "LAST")
	for _, p := range r.phases() {
		var times []time.Duration
		for _, n := range r.nodes {
			if at, ok := p.end(n); ok {
				times = append(times, at-r.from)
			}
		}
		nodes.Row(row(p.name, times, 50, 90, 100)...)
	}
	requests := terminal.NewTable("LEG", "COUNT", "P50", "P99", "MAX")
	for _, l := range r.legs() {
		requests.Row(row(l.name, l.times, 50, 99, 100)...)
	}
	return terminal.Sections(w, nodes, requests)
}

// row has a name, the number of times, and their percentiles.
func row(name string, times []time.Duration, percents ...int) []any {
	slices.Sort(times)
	cells := []any{name, len(times)}
	for _, percent := range percents {
		if len(times) == 0 {
			cells = append(cells, "-")
		} else {
			cells = append(cells, seconds(times[(len(times)*percent+99)/100-1]))
		}
	}
	return cells
}

func seconds(d time.Duration) string {
	if d > history.MaxDuration {
		return "never"
	}
	return fmt.Sprintf("%.4f", d.Seconds())
}

func (r *record) writeNodes(w io.Writer) error {
	phases := r.phases()
	rows := [][]string{{"node", "kills"}}
	for _, p := range phases {
		rows[0] = append(rows[0], p.name)
	}
	for i, n := range r.nodes {
		cells := []string{r.run.NodeName(r.first + i), strconv.Itoa(len(n.kills))}
		for _, p := range phases {
			cell := ""
			if at, ok := p.end(n); ok {
				cell = seconds(at - r.from)
			}
			cells = append(cells, cell)
		}
		rows = append(rows, cells)
	}
	return csv.NewWriter(w).WriteAll(rows)
}
