//go:build !linux

package bench

func keepHeapHuge() {}
