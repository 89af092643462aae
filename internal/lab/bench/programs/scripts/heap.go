//go:build ignore

// Heap is a batch task that replaces the objects of a heap over and over. Its argument is the heap's size in MiB.
package main

import (
	"math/rand/v2"
	"os"
	"strconv"
)

func main() {
	size, _ := strconv.Atoi(os.Args[1])
	rows := make([][]uint64, size*500) // The collector lets the heap grow to twice these.
	for i := range 4 * len(rows) {
		row := make([]uint64, 128)
		for k := range row {
			row[k] = rand.Uint64()
		}
		rows[i%len(rows)] = row
	}
}
