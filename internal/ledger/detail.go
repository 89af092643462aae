package ledger

import (
	"strings"
	"unique"
)

// detail is the text of an end in a fifth of the memory. After a surge the history is nearly all kills, whose texts differ only in their numbers.
type detail struct {
	pattern unique.Handle[string] // The text, with a zero for each digit. Unset if it is empty.
	digits  string
}

func packDetail(text string) detail {
	if text == "" {
		return detail{}
	}
	pattern, digits := []byte(text), make([]byte, 0, 64)
	for i, c := range pattern {
		if '0' <= c && c <= '9' {
			pattern[i], digits = '0', append(digits, c)
		}
	}
	return detail{unique.Make(string(pattern)), string(digits)}
}

func (d detail) String() string {
	if d == (detail{}) {
		return ""
	}
	var text strings.Builder
	rest := d.pattern.Value()
	text.Grow(len(rest))
	for i := range len(d.digits) {
		before, after, _ := strings.Cut(rest, "0")
		text.WriteString(before)
		text.WriteByte(d.digits[i])
		rest = after
	}
	text.WriteString(rest)
	return text.String()
}
