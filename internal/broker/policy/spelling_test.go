package policy

import (
	"reflect"
	"testing"
)

func TestAPolicyIsReadAsPeopleTypeIt(t *testing.T) {
	want, err := Parse(`pools: [{name: default, cap: {cpu: 0.5, memory: 4Gi}, reserve: {cpu: 5%, memory: 4G},
  calendar: [{days: [mon, tue, thu], from: "08:00", until: "00:00", zone: UTC, cap: {cpu: 0}}],
  overrides: [{until: 2030-01-07T12:00:00Z}]}]`)
	if err != nil {
		t.Fatal(err)
	}
	got, err := Parse(`pools: [{name: default, cap: {cpu: 500m, memory: 4GiB}, reserve: {cpu: 5 %, memory: 4 GB},
  calendar: [{days: [Mon, Tuesday, THURS], from: "8:00:00", until: "24:00", zone: UTC, cap: {cpu: 0}}],
  overrides: [{until: 2030-01-07 12:00:00Z}]}]`)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}
