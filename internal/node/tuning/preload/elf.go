//go:build linux && amd64

package preload

import (
	"debug/elf"
	"encoding/binary"
	"os"
	"runtime"
	"unsafe"
)

// entries returns where this program has the library's functions.
func entries() (init, raw, sysconf, mmap *byte)

// Library returns the file, or nil on a machine for which there is none. With advise, a sparse heap takes more memory than it
// would have. Without it none does, and V8's heap is only made fit for a sweep.
func Library(advise bool) []byte {
	if os.Getpagesize() != pageSize {
		return nil
	}
	var s state
	if advise {
		s.Advise = 1
	}
	copy(s.MmapName[:], "mmap")
	copy(s.SysconfName[:], "sysconf")
	copy(s.CountName[:], "PYTHON_CPU_COUNT")

	t := tables{names: []byte{0}, symbols: []elf.Sym64{{}}}
	t.export("mmap", mmapAt)
	t.export("mmap64", mmapAt)
	t.export("sysconf", sysconfAt)
	t.find("dlsym", unsafe.Offsetof(s.Dlsym))
	t.find("dladdr", unsafe.Offsetof(s.Dladdr))
	t.find("__errno_location", unsafe.Offsetof(s.ErrnoLocation))
	t.find("getenv", unsafe.Offsetof(s.Getenv))
	t.find("atol", unsafe.Offsetof(s.Atol))
	t.find("__sysconf", unsafe.Offsetof(s.NextSysconf))
	t.find("_ZN2v82V810GetVersionEv", unsafe.Offsetof(s.V8)) // v8::V8::GetVersion()
	t.find("Py_GetVersion", unsafe.Offsetof(s.CPython))
	t.point(stateAt+unsafe.Offsetof(s.NextMmap), rawAt)
	t.point(constructorsAt, initAt)

	init, raw, sysconf, mmap := entries()
	dynamic := t.dynamic()
	return lay([]part{
		{0, header()}, {segmentsAt, segments(uint64(binary.Size(dynamic)))},
		{hashAt, t.hash()}, {symbolsAt, t.symbols}, {namesAt, t.names}, {relocationsAt, t.relocations},
		{initAt, code(init)}, {rawAt, code(raw)}, {sysconfAt, code(sysconf)}, {mmapAt, code(mmap)},
		{stateAt, &s}, {dynamicAt, dynamic},
	})
}

// The addresses of what the dynamic linker reads. Each is also an offset in the file.
const (
	segmentsAt     = 0x40
	hashAt         = 0x180
	symbolsAt      = 0x200
	namesAt        = 0x380
	relocationsAt  = 0x480
	constructorsAt = stateAt + 0x100
	dynamicAt      = constructorsAt + 8
)

// code returns a function's instructions, and the padding after them.
func code(entry *byte) []byte {
	from := uintptr(unsafe.Pointer(entry))
	to := from
	for runtime.FuncForPC(to).Entry() == from {
		to++
	}
	return unsafe.Slice(entry, to-from)
}

// part is a value of a fixed size, and where it goes in the file.
type part struct {
	at    int
	value any
}

// lay panics if a part runs into the next, which no input can bring about.
func lay(parts []part) (file []byte) {
	for _, p := range parts {
		longer, err := binary.Append(append(file, make([]byte, p.at-len(file))...), binary.LittleEndian, p.value)
		if err != nil {
			panic(err)
		}
		file = longer
	}
	return file
}

func header() *elf.Header64 {
	return &elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_DYN), Machine: uint16(machine), Version: uint32(elf.EV_CURRENT),
		Ehsize: segmentsAt, Phoff: segmentsAt, Phentsize: uint16(unsafe.Sizeof(elf.Prog64{})), Phnum: uint16(len(segments(0))),
	}
}

func segments(dynamicSize uint64) []elf.Prog64 {
	segment := func(kind elf.ProgType, access elf.ProgFlag, at, size, align uint64) elf.Prog64 {
		return elf.Prog64{Type: uint32(kind), Flags: uint32(elf.PF_R | access), Off: at, Vaddr: at, Filesz: size, Memsz: size, Align: align}
	}
	return []elf.Prog64{
		segment(elf.PT_LOAD, elf.PF_X, 0, pageSize, pageSize),
		segment(elf.PT_LOAD, elf.PF_W, stateAt, dynamicAt-stateAt+dynamicSize, pageSize),
		segment(elf.PT_DYNAMIC, elf.PF_W, dynamicAt, dynamicSize, 8),
		segment(elf.PT_GNU_STACK, elf.PF_W, 0, 0, 16), // Without it, glibc makes the program's stacks executable.
	}
}

// tables is what the library offers, and what it needs filled in.
type tables struct {
	names       []byte
	symbols     []elf.Sym64
	relocations []elf.Rela64
}

func (t *tables) add(name string, symbol elf.Sym64) (index uint32) {
	symbol.Name = uint32(len(t.names))
	t.names, t.symbols = append(append(t.names, name...), 0), append(t.symbols, symbol)
	return uint32(len(t.symbols) - 1)
}

func (t *tables) export(name string, at uint64) {
	const defined = 1 // The file has no sections, and any number but zero will do.
	t.add(name, elf.Sym64{Info: elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC), Shndx: defined, Value: at})
}

// find has a field of the state set to a function of the program's, if it has that.
func (t *tables) find(name string, field uintptr) {
	symbol := t.add(name, elf.Sym64{Info: elf.ST_INFO(elf.STB_WEAK, elf.STT_FUNC)})
	t.relocations = append(t.relocations, elf.Rela64{Off: uint64(stateAt + field), Info: elf.R_INFO(symbol, relocateBySymbol)})
}

// point has a word of the library set to one of its own functions.
func (t *tables) point(word uintptr, at int64) {
	t.relocations = append(t.relocations, elf.Rela64{Off: uint64(word), Info: elf.R_INFO(0, relocateByBase), Addend: at})
}

// hash returns a table with one bucket, whose chain leads from the last symbol that is defined to the first.
func (t *tables) hash() []uint32 {
	var last uint32
	chain := make([]uint32, len(t.symbols))
	for i, symbol := range t.symbols {
		if symbol.Shndx != uint16(elf.SHN_UNDEF) {
			chain[i], last = last, uint32(i)
		}
	}
	return append([]uint32{1, uint32(len(chain)), last}, chain...)
}

func (t *tables) dynamic() []elf.Dyn64 {
	entry := func(tag elf.DynTag, value int) elf.Dyn64 { return elf.Dyn64{Tag: int64(tag), Val: uint64(value)} }
	return []elf.Dyn64{
		entry(elf.DT_HASH, hashAt),
		entry(elf.DT_SYMTAB, symbolsAt), entry(elf.DT_SYMENT, elf.Sym64Size),
		entry(elf.DT_STRTAB, namesAt), entry(elf.DT_STRSZ, len(t.names)),
		entry(elf.DT_RELA, relocationsAt), entry(elf.DT_RELASZ, binary.Size(t.relocations)), entry(elf.DT_RELAENT, binary.Size(elf.Rela64{})), //nolint:misspell // ELF's own name.
		entry(elf.DT_INIT_ARRAY, constructorsAt), entry(elf.DT_INIT_ARRAYSZ, dynamicAt-constructorsAt),
		entry(elf.DT_NULL, 0),
	}
}
