//go:build linux

package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
)

// talk does those of a visitor's steps that have the form VERB,ARGUMENT,ADDRESS.
func talk(verb, argument, address string) error {
	count, _ := strconv.Atoi(argument) // It may be a name.
	switch verb {
	case "tell":
		fmt.Println(argument, "is at", os.Getenv(container.AddressVar(argument)), "on", os.Getenv(container.HostVar))
	case "serve":
		listener, err := net.Listen("tcp", ":"+os.Getenv(container.PortVar(argument)))
		if err != nil {
			return err
		}
		serveEach(listener, func(conn net.Conn) {
			fmt.Println("called from", conn.RemoteAddr())
			_, _ = io.Copy(conn, conn)
		})
	case "scatter": // A datagram from each of many sockets, as a client of StatsD sends them.
		return times(count, 1, func() error {
			conn, err := net.Dial("udp", address)
			if err != nil {
				return err
			}
			defer conn.Close()
			_, _ = conn.Write([]byte("1"))
			_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
			_, err = conn.Read(make([]byte, 1))
			return err
		})
	case "stall":
		return times(count, 8, func() error { return stallDownload(address) })
	case "resume":
		return resumeDownloads()
	case "abandon":
		return times(count, 50, func() error {
			_, err := net.DialTimeout("tcp", address, 50*time.Millisecond)
			return unless(os.IsTimeout(err), "a silent address gave %v", err)
		})
	case "redial": // A connection for each record. It closes first, so TIME_WAIT is on its side.
		return times(count, 4, func() error { return dialAndEcho(address, 10) })
	case "fetch": // The server closes first, so TIME_WAIT is on its side.
		return times(count, 1, func() error {
			conn := sure(net.Dial("tcp", address)).(*net.TCPConn)
			defer conn.Close()
			var info *unix.TCPInfo
			sure(0, sure(conn.SyscallConn()).Control(func(fd uintptr) { info = sure(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)) }))
			sure(io.Copy(io.Discard, conn))
			return unless(info.Total_retrans == 0, "the server did not take its first SYN")
		})
	case "stuff": // It closes the connection once that has taken nothing for a second.
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		defer conn.Close()
		for err == nil {
			_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
			var n int
			n, err = conn.Write(make([]byte, 1<<16))
			count += n
		}
		fmt.Println("it sent", count, "bytes")
	case "stream":
		return times(count, 64, func() error { return dialAndEcho(address, 1<<rand.N(21)) })
	case "severed": // The destination resets each download.
		return times(count, 16, func() error {
			conn, err := net.Dial("tcp", address)
			if err != nil {
				return err
			}
			defer conn.Close()
			_, _ = conn.Write([]byte{0})
			_, err = io.Copy(io.Discard, conn)
			return unless(err != nil, "a download that was cut looked whole")
		})
	case "dead":
		return times(count, 1, func() error { return uploadToTheDead(address) })
	case "burst":
		conn := sure(net.Dial("udp", address))
		for range count {
			sure(conn.Write(make([]byte, 1000)))
		}
	case "flood": // Each from a port of its own.
		for range count {
			conn := sure(net.Dial("udp", address))
			_, _ = conn.Write([]byte{0})
			_ = conn.Close()
		}
	case "forge":
		return sendFrom(argument, address)
	case "named": // The file has the address.
		return dialAndEcho(string(sure(os.ReadFile(argument))), 1<<10)
	case "address":
		fmt.Println("its address is", sure(net.LookupHost(sure(os.Hostname())))[0])
	case "take":
		return take(argument, address)
	case "measure":
		return measure(argument, address)
	default:
		return errors.New("no such step")
	}
	return nil
}

func times(count, atOnce int, f func() error) error {
	var all errgroup.Group
	all.SetLimit(atOnce)
	for range count {
		all.Go(f)
	}
	return all.Wait()
}

func dialAndEcho(address string, size int64) error {
	conn, err := net.DialTimeout("tcp", address, time.Minute)
	if err != nil {
		return err
	}
	return echoAll(conn, size)
}

// echoAll sends so many random bytes and their end, and wants the same back.
func echoAll(conn net.Conn, size int64) error {
	defer conn.Close()
	var seed [32]byte
	copy(seed[:], fmt.Sprint(rand.Uint64()))
	go func() {
		_, _ = io.CopyN(conn, rand.NewChaCha8(seed), size) // The reader finds what is missing.
		_ = conn.(*net.TCPConn).CloseWrite()
	}()
	sent, got, want := rand.NewChaCha8(seed), make([]byte, min(size, 16<<10)), make([]byte, min(size, 16<<10))
	for {
		n, err := conn.Read(got)
		_, _ = sent.Read(want[:n])
		size -= int64(n)
		switch {
		case !bytes.Equal(got[:n], want[:n]):
			return errors.New("other bytes came back")
		case errors.Is(err, io.EOF):
			return unless(size == 0, "%d bytes did not come back", size)
		case err != nil:
			return err
		}
	}
}
