package envelope

import "sublet.example/sublet/internal/node/reclaim"

// Size is [reclaim.Size].
type Size = reclaim.Size

// These are package reclaim's.
var (
	Request   = reclaim.Request
	Allocated = reclaim.Allocated
	Total     = reclaim.Total
	Victims   = reclaim.Victims
)

// Others is [reclaim.Others].
const Others = reclaim.Others
