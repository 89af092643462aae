package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

var errPassed = errors.New("has passed")

// finishBy takes a time that has passed only with a key, since that submission may be a repeat.
func finishBy(text string, now time.Time, keyed bool) (time.Time, error) {
	at, err := parseFinishBy(text, now)
	if keyed && errors.Is(err, errPassed) {
		return at, nil
	}
	return at, err
}

// parseFinishBy reads a time as people type it. One that names no zone is in now's.
func parseFinishBy(text string, now time.Time) (time.Time, error) {
	at, ok := parseMoment(strings.ToUpper(strings.TrimSpace(text)), now)
	switch {
	case !ok:
		return at, fmt.Errorf("--finish-by: %q is not a time such as 07:00 or 7am, a date such as %s or '%[2]s 07:00', or a duration such as 90m or 2d",
			text, now.AddDate(0, 0, 1).Format(time.DateOnly))
	case !at.After(now):
		return at, fmt.Errorf("--finish-by: %s %w", at.Format(time.RFC3339), errPassed)
	}
	return at, nil
}

func parseMoment(text string, now time.Time) (time.Time, bool) {
	if span, err := time.ParseDuration(strings.ToLower(text)); err == nil {
		return now.Add(span), true
	}
	if number, isDays := strings.CutSuffix(text, "D"); isDays {
		days, err := strconv.ParseUint(number, 10, 16)
		return now.AddDate(0, 0, int(days)), err == nil
	}
	if day, err := time.ParseInLocation(time.DateOnly, text, now.Location()); err == nil {
		return day.AddDate(0, 0, 1), true // By the end of that day.
	}
	for _, clock := range []string{"15:04", "15:04:05", "15:04Z07:00", "15:04:05Z07:00", "3PM", "3:04PM"} {
		if at, err := time.ParseInLocation(clock, text, now.Location()); err == nil {
			return nextAt(at, now.In(at.Location())), true
		}
		for _, between := range []string{"T", " "} {
			if at, err := time.ParseInLocation(time.DateOnly+between+clock, text, now.Location()); err == nil {
				return at, true
			}
		}
	}
	return time.Time{}, false
}

// nextAt returns when the clock next shows a time of day.
func nextAt(clock, now time.Time) time.Time {
	for day := now.Day(); ; day++ {
		if at := time.Date(now.Year(), now.Month(), day, clock.Hour(), clock.Minute(), clock.Second(), 0, now.Location()); at.After(now) {
			return at
		}
	}
}

// estimateCell says in a table when a job should end.
func estimateCell(job *pb.Job) string {
	e := job.GetEstimate()
	text := queue.TimeOf(e.GetFinish()).String()
	if e.GetLowerBound() {
		text = ">" + text
	}
	if e.GetAtRisk() {
		text += " (at risk)"
	}
	return text
}
