package envelope

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
)

var knobs = func() map[string]float64 {
	m := map[string]float64{}
	for _, e := range os.Environ() {
		if k, v, _ := strings.Cut(e, "="); strings.HasPrefix(k, "T_") {
			m[k[2:]], _ = strconv.ParseFloat(v, 64)
		}
	}
	return m
}()

// Knob is for experiments.
func Knob(name string, v float64) float64 {
	if k, ok := knobs[name]; ok {
		return k
	}
	return v
}

func debugKill(k *host.Container, reason container.Reason) {
	if Knob("DEBUG", 0) > 0 {
		_, f, l, _ := runtime.Caller(2)
		if strings.HasSuffix(f, "reclaim.go") && l < 40 {
			_, f, l, _ = runtime.Caller(3)
		}
		fmt.Fprintf(os.Stderr, "KILL %s:%d %v %.1f %v\n", f[strings.LastIndex(f, "/")+1:], l, k.Request.Memory.GiB(), k.CPU.Seconds(), reason)
	}
}
