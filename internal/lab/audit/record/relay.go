//go:build linux

package record

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"path/filepath"
)

// A container that runs from an image sees none of the node's folders, but shares its network. So it sends its lines to an
// abstract socket. They carry the time since boot, and one that has been sent outlives its sender.

func relayAddress(dir, name string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixgram", Name: fmt.Sprintf("@sublet-audit-%x", sha256.Sum256([]byte(filepath.Join(dir, name))))}
}

// Dial is Open for a writer that can't see the folder. A Relay must be running on its machine.
func Dial(dir, name string) (*Log, error) {
	conn, err := net.DialUnix("unixgram", nil, relayAddress(dir, name))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	file, err := conn.File()
	return &Log{file: file, relayed: true}, err
}

// Relay adds to a log what is sent through Dial, in the background, until the context ends.
func Relay(ctx context.Context, dir, name string) error {
	log, err := Open(dir, name)
	if err != nil {
		return err
	}
	conn, err := net.ListenUnixgram("unixgram", relayAddress(dir, name))
	if err != nil {
		log.Close()
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer log.Close()
		for line := make([]byte, 4096); ; {
			n, err := conn.Read(line)
			if err != nil {
				return
			}
			var e Event
			if err := json.Unmarshal(line[:n], &e); err != nil {
				panic(err) // As Add does.
			}
			e.At += log.boot
			log.Add(e)
		}
	}()
	return nil
}
