package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxTitleLines is how far down a CSV its header may be.
const maxTitleLines = 50

// table is a CSV file as a person or a spreadsheet saves it: a title or none, a header, and rows.
type table struct {
	header []string
	rows   []row
}

type row struct {
	line  int
	cells []string // As many as the header has.
}

var headerSpelling = strings.NewReplacer(" ", "_", "-", "_")

// column returns the index of the column with this name, in any case, or -1.
func (t *table) column(name string) int {
	return slices.IndexFunc(t.header, func(h string) bool { return strings.EqualFold(headerSpelling.Replace(h), name) })
}

// parseTable reads the table whose header has the given columns, and at least two in all. That header also shows
// which separator the file uses.
func parseTable(text []byte, columns ...string) (*table, error) {
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	for line := 1; line <= maxTitleLines && len(text) > 0; line++ {
		first, rest, _ := bytes.Cut(text, []byte("\n"))
		for _, separator := range ",;\t|" {
			header, _ := readCells(newCSVReader(first, separator)) // A title need not be CSV.
			t := &table{header: header}
			if len(header) > 1 && !slices.ContainsFunc(columns, func(name string) bool { return t.column(name) < 0 }) {
				return t, t.readRows(newCSVReader(rest, separator), line)
			}
		}
		text = rest
	}
	return nil, errNoHeader
}

var errNoHeader = errors.New("found no header")

func newCSVReader(text []byte, separator rune) *csv.Reader {
	r := csv.NewReader(bytes.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = separator, -1, separator != '\t'
	return r
}

func readCells(r *csv.Reader) ([]string, error) {
	cells, err := r.Read()
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells, err
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(s string) bool { return s != "" })
}

func (t *table) readRows(r *csv.Reader, headerLine int) error {
	seen := map[string]bool{}
	for _, name := range t.header {
		if seen[name] && name != "" {
			return fmt.Errorf("line %d: two columns are called %.60q", headerLine, name)
		}
		seen[name] = true
	}
	for {
		cells, err := readCells(r)
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", headerLine+bad.StartLine, bad.Err)
		} else if errors.Is(err, io.EOF) {
			break
		}
		line, _ := r.FieldPos(0)
		switch n := min(len(cells), len(t.header)); {
		case blank(cells), slices.Equal(cells, t.header): // Files that were joined repeat the header.
		case !blank(cells[n:]) || !blank(t.header[n:]):
			return fmt.Errorf("line %d: has %d cells, and the header has %d", headerLine+line, len(cells), len(t.header))
		default:
			t.rows = append(t.rows, row{headerLine + line, append(cells[:n], make([]string, len(t.header)-n)...)})
		}
	}
	if len(t.rows) == 0 {
		return errors.New("the file has no rows")
	}
	return nil
}

// numberColumn is a column to read, and the range of its numbers.
type numberColumn struct {
	index       int
	least, most float64
}

// numbers returns each row's cells in the given columns.
func (t *table) numbers(columns []numberColumn) ([][]float64, error) {
	mark := t.decimalMark(columns)
	rows := make([][]float64, len(t.rows))
	for i, r := range t.rows {
		rows[i] = make([]float64, len(columns))
		for k, c := range columns {
			cell, name := r.cells[c.index], t.header[c.index]
			if mark == "" && strings.Contains(cell, ",") {
				return nil, fmt.Errorf("line %d: column %.60q has %.60q, where the comma may mark decimals or thousands; write a point, or no comma", r.line, name, cell)
			}
			var ok bool
			if rows[i][k], ok = parseCell(cell, mark, c.least, c.most); !ok {
				return nil, fmt.Errorf("line %d: column %.60q must be a number from %.10g to %.10g, not %.60q", r.line, name, c.least, c.most, cell)
			}
		}
	}
	return rows, nil
}

var (
	// eitherWay is a number whose mark could be for decimals or for thousands.
	eitherWay       = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	spacedThousands = regexp.MustCompile(`^[1-9]\d{0,2}(\p{Zs}\d{3})+([.,]\d*)?$`)
	// grouped has, for each decimal mark, a number with its thousands marked.
	grouped = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d*)?$`),
		",": regexp.MustCompile(`^[1-9]\d{0,2}(\.\d{3})+(,\d*)?$`),
	}
)

// decimalMark returns the mark of the first number that leaves no doubt, or "" if none does.
func (t *table) decimalMark(columns []numberColumn) string {
	for _, r := range t.rows {
		for _, c := range columns {
			cell := r.cells[c.index]
			if i := strings.LastIndexAny(cell, ".,"); i >= 0 && strings.IndexByte(cell, cell[i]) == i && !eitherWay.MatchString(cell) {
				return cell[i : i+1]
			}
		}
	}
	return ""
}

func parseCell(cell, decimalMark string, least, most float64) (float64, bool) {
	if strings.ContainsFunc(cell, unicode.IsSpace) && spacedThousands.MatchString(cell) {
		cell = strings.Join(strings.Fields(cell), "")
	}
	if thousands := strings.Trim(".,", decimalMark); decimalMark != "" && strings.Contains(cell, thousands) {
		if !grouped[decimalMark].MatchString(cell) {
			return 0, false
		}
		cell = strings.ReplaceAll(cell, thousands, "")
	}
	cell = strings.Replace(cell, ",", ".", 1)
	if digits, ok := strings.CutSuffix(cell, "%"); ok {
		cell = strings.TrimSpace(digits) + "e-2"
	}
	return parseNumber(cell, least, most)
}
