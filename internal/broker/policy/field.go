package policy

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

var (
	poolName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	nodeName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)
	labelKey = regexp.MustCompile(`^\PC+$`) // Counted repeats of so large a class would cost every process 12 MB.
)

// FieldError says what is wrong with one field of a policy.
type FieldError struct {
	Field   string // Such as pools[1].cap.cpu.
	Problem string
}

func (e *FieldError) Error() string { return cmp.Or(e.Field, "policy") + ": " + e.Problem }

// field is a place in a Document. All the fields of one Document share its first error.
type field struct {
	path string
	err  **FieldError
}

func (f field) key(name string) field { return field{strings.TrimPrefix(f.path+"."+name, "."), f.err} }

func (f field) item(i int) field { return field{f.path + "[" + strconv.Itoa(i) + "]", f.err} }

func (f field) check(ok bool, format string, args ...any) bool {
	if !ok && *f.err == nil {
		*f.err = &FieldError{f.path, fmt.Sprintf(format, args...)}
	}
	return ok
}

func (f field) want(ok bool, what, got string) bool {
	if got == "" {
		return f.check(ok, "is required: %s", what)
	}
	return f.check(ok, "must be %s, not %.60q", what, got)
}

func (f field) name(text string, form *regexp.Regexp, what string) string {
	f.want(form.MatchString(text), what, text)
	return text
}

func (f field) duration(text string, fallback, least, most time.Duration) time.Duration {
	if text == "" {
		return fallback
	}
	d, err := time.ParseDuration(text)
	f.want(err == nil && least <= d && d <= most, fmt.Sprintf("a length of time from %v to %v", least, most), text)
	return d
}

func percent(text string) (float64, bool) {
	digits, marked := strings.CutSuffix(text, "%")
	n, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	return n / 100, marked && err == nil && 0 <= n && n <= 100
}

func (f field) share(text string, fallback float64) float64 {
	if text == "" {
		return fallback
	}
	share, ok := percent(text)
	f.want(ok && share >= 0.001, "a percentage from 0.1% to 100%", text)
	return share
}

// minute returns the minutes since midnight, up to latest.
func (f field) minute(text string, latest int) int {
	t, err := time.Parse("15:04", text)
	if err != nil {
		t, err = time.Parse(time.TimeOnly, text)
	}
	minute := t.Hour()*60 + t.Minute()
	if text == "24:00" || text == "24:00:00" {
		minute, err = minutesInDay, nil
	}
	f.want(err == nil && t.Second() == 0 && minute <= latest, "a time of day such as 08:45", text)
	return minute
}

// weekday reads a day's English name in any case, or its first three letters or more.
func (f field) weekday(text string) time.Weekday {
	for day := range time.Saturday + 1 {
		if len(text) >= 3 && strings.HasPrefix(strings.ToLower(day.String()), strings.ToLower(text)) {
			return day
		}
	}
	f.want(false, fmt.Sprint("one of ", dayNames), text)
	return 0
}

// lastInstant is the latest that a Protobuf timestamp holds. West of Greenwich, the year 9999 runs past it.
var lastInstant = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

func parseInstant(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)) // As date --rfc-3339 prints it.
	if t.After(lastInstant) {
		t = lastInstant
	}
	return t, err
}

func (f field) instant(text string) time.Time {
	t, err := parseInstant(text)
	f.want(err == nil && t.Year() >= 1970, "a time such as 2030-11-29T08:00:00-05:00", text)
	return t
}

func (f field) zone(text string) *time.Location {
	// LoadLocation takes these three to mean UTC or the machine's own zone, which brokers need not share.
	named := text != "" && text != "Local" && text != "localtime"
	zone, err := time.LoadLocation(text)
	f.want(named && err == nil, "a time zone such as Europe/London or UTC", text)
	return zone
}

func cores(text string) (int64, bool) {
	cpu, err := grant.ParseCPU(text)
	return int64(cpu), err == nil
}

func bytes(text string) (int64, bool) {
	b, err := grant.ParseBytes(text)
	return int64(b), err == nil && (b == 0 || b >= grant.MiB)
}

// portion reads text into one form of a portion, and leaves the other as in blank.
func (f field) portion(text string, old, blank portion, units func(string) (int64, bool), what string) portion {
	if text == "" {
		return old
	}
	var ok bool
	if strings.HasSuffix(text, "%") {
		blank.share, ok = percent(text)
	} else {
		blank.units, ok = units(text)
	}
	f.want(ok, what+", or a percentage from 0% to 100%", text)
	return blank
}

// limit returns l with the parts that are given replaced.
func (f field) limit(l limit, most, reserve AmountDoc) limit {
	const someCores, someBytes = "a number of cores", "an amount such as 512Mi or 8Gi"
	c, r := f.key("cap"), f.key("reserve")
	return limit{
		capCPU:        c.key("cpu").portion(most.CPU, l.capCPU, uncapped, cores, someCores),
		capMemory:     c.key("memory").portion(most.Memory, l.capMemory, uncapped, bytes, someBytes),
		reserveCPU:    r.key("cpu").portion(reserve.CPU, l.reserveCPU, portion{}, cores, someCores),
		reserveMemory: r.key("memory").portion(reserve.Memory, l.reserveMemory, portion{}, bytes, someBytes),
	}
}

func (f field) total(d AmountDoc) grant.Total {
	read := func(f field, text string, units func(string) (int64, bool), what string) int64 {
		if text == "" {
			return 0
		}
		n, ok := units(text)
		f.want(ok && n > 0, what, text)
		return n
	}
	return grant.Total{
		CPU:    grant.MilliCPU(read(f.key("cpu"), d.CPU, cores, "a number of cores above zero")),
		Memory: grant.Bytes(read(f.key("memory"), d.Memory, bytes, "an amount above zero, such as 512Gi")),
	}
}
