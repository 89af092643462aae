// Package bpf writes BPF programs from Go, as statements and expressions. It has what the ushers' hooks need, and no more.
// Every value has 64 bits and no sign, and every variable lives on the program's stack.
package bpf

import (
	"strconv"

	"github.com/cilium/ebpf/asm"
)

// Code is a program that is being written.
type Code struct {
	instructions asm.Instructions
	labels       int
	top          int16 // The offset of the newest variable.
}

// Write returns the program that body writes, which returns 0. body gets the program's context.
func Write(body func(c *Code, context Value)) asm.Instructions {
	c := new(Code)
	context := c.keep(asm.R1)
	body(c, context.Value)
	return append(c.instructions, asm.Mov.Imm(asm.R0, 0), asm.Return())
}

func (c *Code) emit(i ...asm.Instruction) { c.instructions = append(c.instructions, i...) }

// A Value is an expression, which is computed anew wherever it is used. It goes into a register, and may spoil those above.
type Value func(c *Code, into asm.Register)

// Number is a constant.
func Number[T ~uint8 | ~uint64 | ~uintptr | ~int | ~int64](n T) Value {
	return func(c *Code, r asm.Register) { c.emit(asm.LoadImm(r, int64(n), asm.DWord)) }
}

// Map is a map, as a helper's argument.
func Map(fd int) Value {
	return func(c *Code, r asm.Register) { c.emit(asm.LoadMapPtr(r, fd)) }
}

// Contents is the address of the only element of an array.
func Contents(fd int) Value {
	return func(c *Code, r asm.Register) { c.emit(asm.LoadMapValue(r, fd, 0)) }
}

func (v Value) with(op asm.ALUOp, w Value) Value {
	return func(c *Code, r asm.Register) {
		v(c, r)
		w(c, r+1)
		c.emit(op.Reg(r, r+1))
	}
}

// Plus is v + w.
func (v Value) Plus(w Value) Value { return v.with(asm.Add, w) }

// Minus is v - w.
func (v Value) Minus(w Value) Value { return v.with(asm.Sub, w) }

// Times is v * w.
func (v Value) Times(w Value) Value { return v.with(asm.Mul, w) }

// And is v & w.
func (v Value) And(w Value) Value { return v.with(asm.And, w) }

// Or is v | w.
func (v Value) Or(w Value) Value { return v.with(asm.Or, w) }

// Without is v &^ w.
func (v Value) Without(w Value) Value { return v.And(w.with(asm.Xor, Number(-1))) }

// Right is v >> bits.
func (v Value) Right(bits int) Value { return v.with(asm.RSh, Number(bits)) }

// A Word is 64 bits of memory that the program may write. It is also their value.
type Word struct {
	Value
	base   Value // Nil for a variable.
	offset int16
}

// origin returns the register that its offset is from, which may be r. The verifier of Linux 6.1 follows a variable, such as a loop's
// count, only if that is the frame pointer itself.
func (w Word) origin(c *Code, r asm.Register) asm.Register {
	if w.base == nil {
		return asm.RFP
	}
	w.base(c, r)
	return r
}

// At is the word at an offset from the address v.
func (v Value) At(offset uintptr) Word { return v.word(int16(offset)) }

func (v Value) word(offset int16) Word {
	w := Word{base: v, offset: offset}
	w.Value = func(c *Code, r asm.Register) { c.emit(asm.LoadMem(r, w.origin(c, r), offset, asm.DWord)) }
	return w
}

// Address is where the word is.
func (w Word) Address() Value {
	return func(c *Code, r asm.Register) { c.emit(asm.Mov.Reg(r, w.origin(c, r)), asm.Add.Imm(r, int32(w.offset))) }
}

func (c *Code) keep(r asm.Register) Word {
	c.top -= 8
	c.emit(asm.StoreMem(asm.RFP, c.top, r, asm.DWord))
	return Value(nil).word(c.top)
}

// Let returns a new variable, which lasts until the end of its block.
func (c *Code) Let(v Value) Word {
	v(c, asm.R1)
	return c.keep(asm.R1)
}

// Set is w = v.
func (c *Code) Set(w Word, v Value) {
	origin := w.origin(c, asm.R1)
	v(c, asm.R2)
	c.emit(asm.StoreMem(origin, w.offset, asm.R2, asm.DWord))
}

// SetBits is w |= bits, atomically. It returns what w was.
func (c *Code) SetBits(w Word, bits Value) Value { return c.atomically(asm.FetchOr, w, bits, asm.R2) }

// ClearBits is w &^= bits, atomically.
func (c *Code) ClearBits(w Word, bits Value) {
	c.atomically(asm.AndAtomic, w, Number(-1).Without(bits), asm.R2)
}

// Claim is w = v if w is zero, atomically. It returns what w was.
func (c *Code) Claim(w Word, v Value) Value {
	c.emit(asm.Mov.Imm(asm.R0, 0))
	return c.atomically(asm.CmpXchg, w, v, asm.R0)
}

func (c *Code) atomically(op asm.AtomicOp, w Word, v Value, result asm.Register) Value {
	origin := w.origin(c, asm.R1)
	v(c, asm.R2)
	i := op.Mem(origin, asm.R2, asm.DWord, w.offset)
	i.Constant = int64(op >> 8) // Without this, cilium/ebpf 0.22 encodes each of them as an addition.
	c.emit(i)
	return c.keep(result).Value
}

// Call calls one of the kernel's helpers, and returns a variable with its result.
func (c *Code) Call(helper asm.BuiltinFunc, arguments ...Value) Value {
	c.call(helper, arguments...)
	return c.keep(asm.R0).Value
}

func (c *Code) call(helper asm.BuiltinFunc, arguments ...Value) {
	for i, a := range arguments {
		a(c, asm.R1+asm.Register(i))
	}
	c.emit(helper.Call())
}

// Lowest returns the number of the lowest bit that is set in v.
func (c *Code) Lowest(v Value) Value {
	n := c.Let(v)
	c.Set(n, n.Minus(Number(1)).Without(n.Value)) // It is the count of these bits.
	c.Set(n, n.Minus(n.Right(1).And(Number(uint64(0x5555555555555555)))))
	pairs := Number(uint64(0x3333333333333333))
	c.Set(n, n.And(pairs).Plus(n.Right(2).And(pairs)))
	c.Set(n, n.Plus(n.Right(4)).And(Number(uint64(0x0f0f0f0f0f0f0f0f))).Times(Number(uint64(0x0101010101010101))).Right(56))
	return n.Value
}

// A Condition compares two values.
type Condition struct {
	a, b         Value
	holds, fails asm.JumpOp
}

// Is is v == w.
func (v Value) Is(w Value) Condition { return Condition{v, w, asm.JEq, asm.JNE} }

// IsNot is v != w.
func (v Value) IsNot(w Value) Condition { return Condition{v, w, asm.JNE, asm.JEq} }

// Below is v < w.
func (v Value) Below(w Value) Condition { return Condition{v, w, asm.JLT, asm.JGE} }

// AtLeast is v >= w.
func (v Value) AtLeast(w Value) Condition { return Condition{v, w, asm.JGE, asm.JLT} }

// None is v == 0.
func (v Value) None() Condition { return v.Is(nil) }

// Any is v != 0.
func (v Value) Any() Condition { return v.IsNot(nil) }

func (c *Code) jump(op asm.JumpOp, when Condition, to Exit) {
	when.a(c, asm.R1)
	if when.b == nil { // Only so does the verifier learn that a pointer is not null.
		c.emit(op.Imm(asm.R1, 0, string(to)))
		return
	}
	when.b(c, asm.R2)
	c.emit(op.Reg(asm.R1, asm.R2, string(to)))
}

// An Exit is the end of a block.
type Exit string

// Block is a scope for variables, which can be left early.
func (c *Code) Block(body func(end Exit)) {
	c.labels++
	top, end := c.top, strconv.Itoa(c.labels)
	body(Exit(end))
	c.emit(asm.Mov.Imm(asm.R0, 0).WithSymbol(end))
	c.top = top
}

// Leave goes to the end of a block if any of the conditions holds.
func (c *Code) Leave(end Exit, when ...Condition) {
	for _, w := range when {
		c.jump(w.holds, w, end)
	}
}

// Index is v, and goes to the end of a block unless that is below count. The verifier of Linux 6.1 knows such a bound only of the
// register that was compared, and not of the variable that it came from.
func (v Value) Index(count int, otherwise Exit) Value {
	return func(c *Code, r asm.Register) {
		v(c, r)
		c.emit(asm.JGE.Imm(r, int32(count), string(otherwise)))
	}
}

// Go goes to the end of a block.
func (c *Code) Go(end Exit) { c.emit(asm.Ja.Label(string(end))) }

// If runs a block if a condition holds.
func (c *Code) If(when Condition, then func()) {
	c.Block(func(end Exit) {
		c.jump(when.fails, when, end)
		then()
	})
}

// Repeat runs a block up to so many times. It can leave the loop, or only its turn.
func (c *Code) Repeat(times int, body func(done, next Exit)) {
	c.Block(func(done Exit) {
		left := c.Let(Number(times))
		again := "again " + done
		c.emit(asm.Mov.Imm(asm.R0, 0).WithSymbol(string(again)))
		c.Block(func(next Exit) { body(done, next) })
		c.Set(left, left.Minus(Number(1)))
		c.Leave(again, left.Any())
	})
}
