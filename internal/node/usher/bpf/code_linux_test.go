package bpf

import (
	"errors"
	"os"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"
)

// run has the kernel run a program on two words, and returns what became of them.
func run(t *testing.T, words [2]uint64, body func(c *Code, a, b Word)) [2]uint64 {
	t.Helper()
	m, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: 16, MaxEntries: 1})
	if errors.Is(err, os.ErrPermission) || errors.Is(err, ebpf.ErrNotSupported) {
		t.Skip("this needs leave to use BPF")
	} else if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	code := Write(func(c *Code, _ Value) { body(c, Contents(m.FD()).At(0), Contents(m.FD()).At(8)) })
	p, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.RawTracepoint, Instructions: code, License: "Dual MIT/GPL"})
	if errors.Is(err, unix.EPERM) {
		t.Skip("this needs leave to trace")
	} else if err != nil {
		t.Fatalf("%+v", err)
	}
	defer p.Close()
	if err := m.Put(uint32(0), words); err != nil {
		t.Fatal(err)
	}
	if _, err := p.Run(&ebpf.RunOptions{}); err != nil {
		t.Fatal(err)
	}
	if err := m.Lookup(uint32(0), &words); err != nil {
		t.Fatal(err)
	}
	return words
}

func TestTheKernelComputesWhatWasWritten(t *testing.T) {
	type words = [2]uint64
	for name, c := range map[string]struct {
		from, want words
		body       func(c *Code, a, b Word)
	}{
		"bits are set, not added":     {words{0b011, 0b110}, words{0b111, 0b011}, func(c *Code, a, b Word) { c.Set(b, c.SetBits(a, b.Value)) }},
		"bits are cleared":            {words{0b011, 0b110}, words{0b001, 0b110}, func(c *Code, a, b Word) { c.ClearBits(a, b.Value) }},
		"a free word is claimed":      {words{0, 7}, words{7, 0}, func(c *Code, a, b Word) { c.Set(b, c.Claim(a, b.Value)) }},
		"a taken word is not claimed": {words{3, 7}, words{3, 3}, func(c *Code, a, b Word) { c.Set(b, c.Claim(a, b.Value)) }},
		"the lowest bits": {words{1 << 63, 0b101}, words{63, 0}, func(c *Code, a, b Word) {
			c.Set(a, c.Lowest(a.Value))
			c.Set(b, c.Lowest(b.Value))
		}},
		"comparisons have no sign": {words{1 << 63, 1}, words{1 << 63, 2}, func(c *Code, a, b Word) {
			c.If(a.Below(b.Value), func() { c.Set(a, Number(0)) })
			c.If(a.AtLeast(b.Value), func() { c.Set(b, Number(2)) })
		}},
		"a loop skips a turn and ends early": {words{0, 0}, words{4, 1 + 3}, func(c *Code, a, b Word) {
			c.Repeat(8, func(done, next Exit) {
				c.Set(a, a.Plus(Number(1)))
				c.Leave(next, a.Is(Number(2)))
				c.Leave(done, a.Is(Number(4)))
				c.Set(b, b.Plus(a.Value))
			})
		}},
		"a loop runs out": {words{0, 0}, words{8, 0}, func(c *Code, a, _ Word) {
			c.Repeat(8, func(_, _ Exit) { c.Set(a, a.Plus(Number(1))) })
		}},
		"what can't be read is zero": {words{5, 5}, words{0, 0}, func(c *Code, a, b Word) {
			c.Set(a, c.Read(Number(8), Field{0, 8}).Value)
			c.Set(b, c.Read(c.Call(asm.FnGetCurrentTask), Field{}).Value)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if got := run(t, c.from, c.body); got != c.want {
				t.Errorf("got %b, want %b", got, c.want)
			}
		})
	}
}

func TestFieldsAreFoundInTheKernel(t *testing.T) {
	kernel, err := btf.LoadKernelSpec()
	if err != nil {
		t.Skip(err)
	}
	if f, err := Find(kernel, "task_struct.se.no_such"); err == nil || f != (Field{}) {
		t.Errorf("found %v", f)
	}
	process, err := Find(kernel, "task_struct.tgid")
	if err != nil {
		t.Fatal(err)
	}
	got := run(t, [2]uint64{}, func(c *Code, a, b Word) {
		c.Set(a, c.Read(c.Call(asm.FnGetCurrentTask), process).Value)
		c.Set(b, c.Call(asm.FnGetCurrentPidTgid).Right(32))
	})
	if got[0] != got[1] || got[0] == 0 {
		t.Errorf("read %d, in process %d", got[0], got[1])
	}
}
