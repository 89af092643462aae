package report

import "math"

// histogram counts non-negative numbers in buckets at most 2.5% wide. A bucket is named by its top, and the tops
// are round decimals, so a quantile is never too low and a limit such as 40 ms or 250 ms is judged exactly.
// It stores only the range in use: a day's run holds tens of thousands of histograms, most of them narrow.
type histogram struct {
	First  int // The bucket of Counts[0].
	Counts []int64
	Max    int64
}

// Numbers up to 100 have a bucket each. Each decade after that has perDecade, whose tops go from 102 to 200 by 2,
// to 500 by 5, and to 1000 by 10.
const (
	exactUpTo = 100
	perDecade = 160
	// largest keeps the range of buckets, and their tops, bounded.
	largest = int64(1e15)
)

func bucketOf(v int64) int {
	if v <= exactUpTo {
		return int(v)
	}
	bucket := exactUpTo
	for v > 1000 {
		v, bucket = (v+9)/10, bucket+perDecade
	}
	switch {
	case v <= 200:
		return bucket + int(v-100+1)/2
	case v <= 500:
		return bucket + 50 + int(v-200+4)/5
	}
	return bucket + 110 + int(v-500+9)/10
}

func topOf(bucket int) int64 {
	if bucket <= exactUpTo {
		return int64(bucket)
	}
	decade, i := (bucket-exactUpTo-1)/perDecade, int64((bucket-exactUpTo-1)%perDecade+1)
	top := 500 + (i-110)*10
	if i <= 50 {
		top = 100 + i*2
	} else if i <= 110 {
		top = 200 + (i-50)*5
	}
	return top * int64(math.Pow10(decade))
}

func (h *histogram) add(v, weight int64) {
	v = min(max(v, 0), largest)
	bucket := bucketOf(v)
	if i := bucket - h.First; i < 0 || i >= len(h.Counts) {
		h.cover(bucket, bucket+1)
	}
	h.Counts[bucket-h.First] += weight
	h.Max = max(h.Max, v)
}

// cover widens the range to include the buckets from first up to end.
func (h *histogram) cover(first, end int) {
	if len(h.Counts) == 0 {
		h.First = first
	}
	if gap := h.First - first; gap > 0 {
		old := len(h.Counts)
		h.Counts = append(h.Counts, make([]int64, gap)...)
		copy(h.Counts[gap:], h.Counts[:old])
		clear(h.Counts[:gap])
		h.First = first
	}
	if gap := end - h.First - len(h.Counts); gap > 0 {
		h.Counts = append(h.Counts, make([]int64, gap)...)
	}
}

func (h *histogram) merge(o *histogram) {
	if len(o.Counts) == 0 {
		return
	}
	h.cover(o.First, o.First+len(o.Counts))
	into := h.Counts[o.First-h.First:]
	for i, n := range o.Counts {
		into[i] += n
	}
	h.Max = max(h.Max, o.Max)
}

func (h *histogram) reset() { *h = histogram{Counts: h.Counts[:0]} }

func (h *histogram) count() int64 {
	var total int64
	for _, n := range h.Counts {
		total += n
	}
	return total
}

// quantile returns the least value that the given percentage of the weight does not exceed, or zero.
func (h *histogram) quantile(percent float64) int64 {
	rank := int64(math.Ceil(float64(h.count()) * percent / 100))
	for i, n := range h.Counts {
		if rank -= n; rank <= 0 {
			return min(topOf(h.First+i), h.Max)
		}
	}
	return 0
}

func (h *histogram) valid() bool { return h.First >= 0 && h.First <= bucketOf(largest)+1-len(h.Counts) }
