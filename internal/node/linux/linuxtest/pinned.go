//go:build linux

package linuxtest

import (
	"errors"
	"strconv"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

func lockFile(amount string) error {
	size, err := grant.ParseBytes(amount)
	if err := errors.Join(err, cache("cold", amount)); err != nil {
		return err
	}
	pages, err := unix.Mmap(int(kept[len(kept)-1].Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	return unix.Mlock(pages)
}

func fillSockets(count string) error {
	n, unparsed := strconv.Atoi(count)
	listener, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err := errors.Join(unparsed, err, unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}), unix.Listen(listener, 1)); err != nil {
		return err
	}
	address, err := unix.Getsockname(listener)
	for block := make([]byte, 64<<10); n > 0 && err == nil; n-- {
		err = fillSocket(listener, address, block)
	}
	return err
}

// fillSocket leaves both ends open.
func fillSocket(listener int, address unix.Sockaddr, block []byte) error {
	sender, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err := errors.Join(err, unix.Connect(sender, address)); err != nil {
		return err
	}
	_, _, err = unix.Accept(listener)
	for err == nil {
		err = unix.Send(sender, block, unix.MSG_DONTWAIT)
	}
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return err
}
