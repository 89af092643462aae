package terminal

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"
)

// gap is the least space between two columns.
const gap = 2

// Table lines up rows of cells. It holds them until Print. A tabwriter would do, but for a fleet's containers it
// takes longer than fetching them.
type Table struct {
	rows   [][]string
	widths []int
}

// NewTable starts a table, with a row of headings if any are given.
func NewTable(headings ...any) *Table {
	t := new(Table)
	if len(headings) > 0 {
		t.Row(headings...)
	}
	return t
}

// Row adds a row.
func (t *Table) Row(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		text, ok := cell.(string)
		if !ok {
			text = fmt.Sprint(cell)
		}
		if row[i] = Safe(text); i == len(t.widths) {
			t.widths = append(t.widths, 0)
		}
		t.widths[i] = max(t.widths[i], utf8.RuneCountInString(row[i]))
	}
	t.rows = append(t.rows, row)
}

// Print writes the table, with no spaces at the ends of its lines.
func (t *Table) Print(w io.Writer) error {
	out := bufio.NewWriterSize(w, 64<<10)
	var line []byte
	for _, row := range t.rows {
		line = line[:0]
		for i, cell := range row {
			line = append(line, cell...)
			for range t.widths[i] + gap - utf8.RuneCountInString(cell) {
				line = append(line, ' ')
			}
		}
		_, _ = out.Write(append(bytes.TrimRight(line, " "), '\n')) // Flush returns the error.
	}
	return out.Flush()
}

// Sections prints tables, each after a blank line.
func Sections(w io.Writer, tables ...*Table) error {
	for _, t := range tables {
		fmt.Fprintln(w)
		if err := t.Print(w); err != nil {
			return err
		}
	}
	return nil
}
