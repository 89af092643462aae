//go:build linux

package collapse

import (
	"os"
	"strings"
)

// Reversible reports whether the kernel takes every untouched part of a huge page back before it kills for memory.
// Only then may a program be made to fault in huge pages, which spares it a collapse: otherwise a sparse heap that fits
// its limit many times over is killed. It needs Linux 6.12, and a setting that is not the default. journal/cheap-memory.md has the trial.
func Reversible() bool {
	setting := func(name string) string {
		text, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/" + name) // A kernel without the file can't.
		return strings.TrimSpace(string(text))
	}
	return setting("shrink_underused") == "1" && setting("khugepaged/max_ptes_none") == "0"
}
