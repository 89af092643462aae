// Package model checks Sublet's rules, by visiting every state of small models of them.
//
// The models share no code with the product: they say that the rules are enough, and the product's own tests say that
// it follows them. Each takes a [Bug], which removes one rule, to show that the search can tell the difference.
package model

import (
	"hash/maphash"
	"slices"
)

// Bug names a rule to leave out. The empty Bug leaves them all in.
type Bug string

// Model is a state machine with finitely many states.
type Model[S comparable] interface {
	// Start returns the first state.
	Start() S
	// Next calls step for each thing that can happen in s, with the member or link that it happens to.
	Next(s S, step func(what string, who int, next S))
	// Wrong returns the promise that s breaks, or "". Nothing more can happen in a state that is stuck.
	Wrong(s S, stuck bool) string
}

// Step is one line of a counterexample.
type Step struct {
	What string
	Who  int
}

// Result is the end of a search.
type Result struct {
	States int
	Wrong  string // Empty if every state is right.
	Trace  []Step // A shortest way to the wrong state.
}

// Search visits every state that m can reach, breadth first, and stops at the first that is wrong.
func Search[S comparable](m Model[S]) Result {
	states, parents := []S{m.Start()}, []int32{0}
	seen := map[S]struct{}{m.Start(): {}}
	for i := 0; i < len(states); i++ {
		s, stuck := states[i], true
		m.Next(s, func(_ string, _ int, next S) {
			stuck = stuck && next == s
			if _, old := seen[next]; !old {
				seen[next] = struct{}{}
				states, parents = append(states, next), append(parents, int32(i))
			}
		})
		if wrong := m.Wrong(s, stuck); wrong != "" {
			return Result{len(states), wrong, trace(m, states, parents, i)}
		}
	}
	return Result{States: len(states)}
}

// Sweep is Search for a model whose states don't fit in memory. It keeps only a 64-bit hash of each, so it gives no
// trace, and among a billion states it takes two for one in about one run of 40.
func Sweep[S comparable](m Model[S]) Result {
	seed, seen := maphash.MakeSeed(), map[uint64]struct{}{}
	for open := []S{m.Start()}; len(open) > 0; {
		s, stuck := open[len(open)-1], true
		open = open[:len(open)-1]
		m.Next(s, func(_ string, _ int, next S) {
			stuck = stuck && next == s
			known := len(seen)
			if seen[maphash.Comparable(seed, next)] = struct{}{}; len(seen) > known {
				open = append(open, next)
			}
		})
		if wrong := m.Wrong(s, stuck); wrong != "" {
			return Result{States: len(seen), Wrong: wrong}
		}
	}
	return Result{States: len(seen)}
}

func trace[S comparable](m Model[S], states []S, parents []int32, at int) (steps []Step) {
	for ; at > 0; at = int(parents[at]) {
		var taken Step
		m.Next(states[parents[at]], func(what string, who int, next S) {
			if next == states[at] {
				taken = Step{what, who}
			}
		})
		steps = append(steps, taken)
	}
	slices.Reverse(steps)
	return steps
}
