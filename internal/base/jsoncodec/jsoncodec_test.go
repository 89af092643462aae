package jsoncodec

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "sublet.example/sublet/proto/sublet/v1"
)

var badBodies = map[string]string{
	`{"sesion": "x"}`: `sesion: unknown field "sesion"`,
	`{"session": 7}`:  "session: the value",
	"{\r\n\"session\": \"é€\", \"allocations\": [{}, {\"spec\": {\"notice\": \"hunter2\"}}]}": "allocations[1].spec.notice: the value",
	`{"templates": [{"env": "hunter2"}]}`:                                                     "templates[0].env: the value",
	`{"templates": [{"env": {"A": "a", "B": hunter2}}]}`:                                      "templates[0].env.B: the value",
	`{"templates": [{"files": [{"content": "hunter2!"}]}]}`:                                   "templates[0].files[0].content: the value",
	`{"templates": [{"args": ["a", ["hunter2"]]}]}`:                                           "templates[0].args[1]: the value",
	`{"local": true, "local": false}`:                                                         "local: duplicate field",
	`["hunter2"]`:                                                                             "the body: the value",
	strings.Repeat("[", 100_000):                                                              "the body: the value",
}

func TestErrorsNameTheFieldAndLeaveOutTheValue(t *testing.T) {
	for body, want := range badBodies {
		got := fmt.Sprint(codec{}.Unmarshal([]byte(body), &pb.AllocateRequest{}))
		if !strings.HasPrefix(got, want) || strings.Contains(got, "hunter2") {
			t.Errorf("%.80s: got %q, want %q", body, got, want)
		}
	}
}

func TestEasyInputsAreRead(t *testing.T) {
	for body, want := range map[string]uint32{"": 0, " \r\n": 0, "\ufeff{\"page_size\": 3}\r\n": 3, `{"pageSize": "4"}`: 4} {
		var m pb.ListGrantsRequest
		if err := (codec{}).Unmarshal([]byte(body), &m); err != nil || m.GetPageSize() != want {
			t.Errorf("%q: got %d, %v", body, m.GetPageSize(), err)
		}
	}
}

func TestZerosAreWrittenUnderTheirOwnNames(t *testing.T) {
	got, err := codec{}.Marshal(&pb.End{})
	if err != nil || !strings.Contains(strings.ReplaceAll(string(got), " ", ""), `"exit_code":0`) {
		t.Errorf("got %s, %v", got, err)
	}
}

func FuzzUnmarshal(f *testing.F) {
	for body := range badBodies {
		f.Add([]byte(body[:min(len(body), 200)]))
	}
	f.Add([]byte(`{"allocations": [{"id": "a", "template": 0, "spec": {"notice": "1.5s"}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second pb.AllocateRequest
		if (codec{}).Unmarshal(data, &first) != nil {
			return
		}
		again, err := codec{}.Marshal(&first)
		if err != nil || (codec{}).Unmarshal(again, &second) != nil || !proto.Equal(&first, &second) {
			t.Errorf("%s did not survive as %s: %v", data, again, err)
		}
	})
}
