// Package garbage keeps Go's collector from delaying a broker, a member of the ledger or a scheduler.
package garbage

import (
	"os"
	"runtime/debug"
)

// percent is how far the heap may grow past what is live. These servers hold thousands of connections and hundreds
// of thousands of records, so each collection takes a tenth of a second, and slows every request that it meets.
const percent = 150

// CollectSeldom trades memory for fewer collections in this process, unless GOGC says otherwise.
func CollectSeldom() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}
