//go:build !linux

package raftlog

func (d *disk) shedPages() {}
