package grant

import "testing"

func TestLabelsMatchOnlyWholePairs(t *testing.T) {
	node := LabelsOf(map[string]string{"disk": "ssd2", "note": "x&gpu=a 1", "empty": "", ZoneLabel: "east"})
	for want, selectors := range map[bool][]map[string]string{
		true:  {nil, {"disk": "ssd2", ZoneLabel: "east"}, {"note": "x&gpu=a 1"}, {"empty": ""}},
		false: {{"disk": "ssd"}, {"isk": "ssd2"}, {"gpu": "a 1"}, {"other": ""}, {"disk": "ssd2", ZoneLabel: "west"}},
	} {
		for _, selector := range selectors {
			if node.Include(LabelsOf(selector)) != want {
				t.Errorf("%v: want %v", selector, want)
			}
		}
	}
	if got := node.Get("note"); got != "x&gpu=a 1" {
		t.Errorf("its note is %q", got)
	}
}
