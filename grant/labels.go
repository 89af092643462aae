package grant

import (
	"net/url"
	"strings"
)

// Labels is a node's labels, or those that a task selects, as a URL's query with sorted keys. That form can be compared, and
// costs a feed of grants no more than a name does.
type Labels string

// LabelsOf encodes some labels.
func LabelsOf(labels map[string]string) Labels {
	if len(labels) == 0 { // As for most tasks, at each start.
		return ""
	}
	values := url.Values{}
	for key, value := range labels {
		values.Set(key, value)
	}
	return Labels(values.Encode())
}

// Get returns the value of a label, which is empty if there is none.
func (l Labels) Get(key string) string {
	values, _ := url.ParseQuery(string(l)) // It leaves out a pair that it can't read.
	return values.Get(key)
}

// Include reports whether l has each of some labels, with the same value.
func (l Labels) Include(selected Labels) bool {
	for pair := range strings.SplitSeq(string(selected), "&") {
		if pair != "" && !l.has(pair) {
			return false
		}
	}
	return true
}

func (l Labels) has(pair string) bool {
	for own := range strings.SplitSeq(string(l), "&") {
		if own == pair {
			return true
		}
	}
	return false
}

func (l Labels) String() string {
	text, _ := url.QueryUnescape(strings.ReplaceAll(string(l), "&", ","))
	return text
}
