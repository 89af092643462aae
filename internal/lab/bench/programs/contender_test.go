package programs

import "testing"

func TestContendersAreRead(t *testing.T) {
	for text, want := range map[string]Contender{
		"sublet+targets:/opt/old":       {way: sublet, programs: "/opt/old", targets: true},
		"cpu.idle:tasks=4:quota=0.9":    {way: plainIdle, tasks: 4, quota: 0.9},
		"sublet+no-overcommit":          {way: sublet, noOvercommit: true},
		"alone+ushers":                  {way: alone, ushers: "all"},
		"cpu.idle+ushers=batch:tasks=4": {way: plainIdle, ushers: "batch", tasks: 4},
		"sublet+probe+ushers=off:/a+b":  {way: sublet, ushers: "off", targets: true, probe: true, programs: "/a+b"},
		"alone":                         {way: alone},
	} {
		var got Contender
		if want.text = text; got.UnmarshalText([]byte(text)) != nil || got != want {
			t.Errorf("%s was read as %#v", text, got)
		}
	}
	for _, text := range []string{
		"", "alone:1", "cpu.idle:tasks=0", "cpu.idle:quota=NaN", "cpu.idle:weight=1", "sublet+",
		"sublet+ushers=some", "alone+ushers=off", "cpu.idle+targets", "koordinator+ushers",
	} {
		if new(Contender).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
