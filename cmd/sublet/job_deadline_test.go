package main

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestFinishByTakesTimesAsPeopleTypeThem(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2027, 3, 27, 22, 0, 0, 0, berlin) // The clocks go forward in the night.
	for text, want := range map[string]string{
		"07:00": "2027-03-28T05:00:00Z", "7:00": "2027-03-28T05:00:00Z", "7am": "2027-03-28T05:00:00Z", "11:30pm": "2027-03-27T22:30:00Z",
		"22:00": "2027-03-28T20:00:00Z", "07:00Z": "2027-03-28T07:00:00Z", "07:00-05:00": "2027-03-28T12:00:00Z",
		"90m": "2027-03-27T22:30:00Z", "2d": "2027-03-29T20:00:00Z", "2027-03-27": "2027-03-27T23:00:00Z",
		"2027-04-01 07:00": "2027-04-01T05:00:00Z", "2027-04-01T07:00:30+01:00": "2027-04-01T06:00:30Z",
		"": "is not a time", "7": "is not a time", "25:00": "is not a time", "wed": "is not a time", "2027-02-30": "is not a time",
		"-1h": "has passed", "2026-04-01": "has passed",
	} {
		at, err := parseFinishBy(text, now)
		if err == nil && at.UTC().Format(time.RFC3339) != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v, %v; want %s", text, at, err, want)
		}
	}
}

func TestOnlyAKeyedSubmissionMayBeDueAlready(t *testing.T) {
	for _, keyed := range []bool{false, true} {
		if _, err := finishBy("-1h", time.Now(), keyed); (err == nil) != keyed {
			t.Errorf("keyed is %v: %v", keyed, err)
		}
	}
}
