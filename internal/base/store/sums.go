package store

import (
	"hash/crc32"
	"slices"
)

// summedBlock is how much of an output each checksum covers. It is stored, and readers ask for pieces of that size.
const summedBlock = 1 << 20

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// summer takes an output in pieces of any size, and keeps the CRC-32C of each block.
type summer struct {
	sums []uint32
	left int // Of the last block.
}

func (s *summer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if s.left == 0 {
			s.sums, s.left = append(s.sums, 0), summedBlock
		}
		n, last := min(len(rest), s.left), &s.sums[len(s.sums)-1]
		*last, s.left, rest = crc32.Update(*last, castagnoli, rest[:n]), s.left-n, rest[n:]
	}
	return len(data), nil
}

// blocksOf widens a range of the object to one that can be checked. Release 0.3.0 kept no sums.
func (p entry) blocksOf(from, to int64) (int64, int64) {
	if len(p.Sums) == 0 {
		return from, to
	}
	return from / summedBlock * summedBlock, min(p.Size, (to+summedBlock-1)/summedBlock*summedBlock)
}

// intact reports whether such a range is as it was stored.
func (p entry) intact(from int64, blocks []byte) bool {
	var found summer
	_, _ = found.Write(blocks) // It never fails.
	want := p.Sums[min(int(from/summedBlock), len(p.Sums)):]
	return len(p.Sums) == 0 || slices.Equal(found.sums, want[:min(len(want), len(found.sums))])
}

// miscounted reports whether the size and the sums disagree.
func (p entry) miscounted() bool {
	return len(p.Sums) > 0 && int64(len(p.Sums)) != (p.Size+summedBlock-1)/summedBlock
}
