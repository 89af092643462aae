//go:build linux

package linux

import (
	"sync"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/usher"
	"sublet.example/sublet/mono"
)

// boardFile, in a runDir, is the [usher.Board]. Its number is that of the layout.
const boardFile = "ushers-1"

// UshersBoard returns the path of a node's [usher.Board].
func UshersBoard(runBase string) (string, error) {
	dir, err := runDirIn(runBase)
	return dir.path(boardFile), err
}

// usherBoard is the board as the agent and the keeper use it. One that is not open says that no ushers work.
type usherBoard struct {
	mu    sync.Mutex // A search may outlast the board.
	board *usher.Board
}

func (b *usherBoard) open(dir runDir) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.board, err = usher.OpenBoard(dir.path(boardFile))
	return err
}

func (b *usherBoard) with(f func(*usher.Board)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.board != nil {
		f(b.board)
	}
}

func (b *usherBoard) close() {
	b.with(func(board *usher.Board) { _, b.board = board.Close(), nil })
}

func (b *usherBoard) read(now mono.Time) (u host.Ushers) {
	b.with(func(board *usher.Board) { u = board.Read(now) })
	return u
}

// step is the agent's and the keeper's duty to the ushers, and returns their reading.
func (b *usherBoard) step(now mono.Time) host.Ushers {
	b.with(func(board *usher.Board) { board.Mind(now) })
	return b.read(now)
}

// name tells the ushers the node's cgroups. Lent pods lie in batch's. It may wait long.
func (b *usherBoard) name(scope Scope, services []Found) {
	var isOpen bool
	if b.with(func(*usher.Board) { isOpen = true }); !isOpen {
		return
	}
	ids := make([]uint64, 0, len(services))
	for _, s := range services {
		if s.Cgroup == "" {
			continue
		}
		if id, err := scope.Parent.Child(s.Cgroup).ID(); err == nil { // Or it has gone.
			ids = append(ids, id)
		}
	}
	batch, _ := scope.batch().ID() // Without a group there is no batch.
	b.with(func(board *usher.Board) { board.Name(batch, ids) })
}
