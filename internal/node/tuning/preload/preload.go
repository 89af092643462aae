// Package preload builds a small shared library for LD_PRELOAD, which has a program's heap start in huge pages.
//
// The library's code is in the Go assembly beside this file, so the ordinary toolchain assembles it into this program, where it
// never runs. [Library] copies it from there, and puts the headers of an ELF file around it. It names no C library, and so loads
// under glibc and musl alike. It starts no thread, opens no file, and replaces two functions:
//
//   - mmap asks for huge pages in large private mappings, and lays those of CPython and V8, which are smaller than a huge page, side by side.
//   - sysconf gives CPython before 3.13 the variable PYTHON_CPU_COUNT.
//
// journal/designs/huge-from-birth.md has what else was tried.
package preload

// Path is where a container should have the library. AddressSanitizer stops a program unless the name of its first library has
// "libasan.so" in it. That is to make sure that it sees each call, and this library passes each on. But one that is linked
// in stops a program that maps a file of such a name. So only the way to the file has it.
const Path = "/dev/.sublet/before-libasan.so/../preload.so"

//nolint:unused // The assembly uses them.
const (
	pageSize = 4 << 10
	hugeSize = 2 << 20
	// leastMapped is what a process maps before any of it is made huge, so a hundred small ones cost no more than they did.
	leastMapped = 8 << 20
	// CPython's arenas have these sizes, before 3.10 and since.
	oldArena, arena = 256 << 10, 1 << 20
	// v8Page is what V8 maps in order to keep an aligned 256 KiB of it.
	v8Page = 2*256<<10 - pageSize
)

// The library's addresses. Its first page has the headers and the code, and its second the state.
const (
	initAt    = 0x600
	rawAt     = 0x700
	sysconfAt = 0x800
	mmapAt    = 0xa00
	stateAt   = pageSize
)

// state is the library's variables. The assembly has the offset of each from go_asm.h.
type state struct {
	// The dynamic linker fills in these, or leaves zero for a symbol that the program lacks.
	Dlsym, Dladdr, ErrnoLocation, Getenv, Atol uint64
	V8, CPython                                uint64 // They only show which runtime the program has.
	// These are the functions that the library replaces, or stand-ins until its constructor has found those.
	NextMmap, NextSysconf uint64

	Advise uint64 // Zero keeps the library from anything that could make a program hold more memory.
	Mapped uint64 // Bytes so far.
	Spare  uint64 // The rest of the huge page from which CPython's arenas are being cut, or zero.

	MmapName, SysconfName, CountName [24]byte
}

// What the assembly needs of Linux and of C. Each is the same on amd64 and arm64, and in glibc and musl.
//
//nolint:unused // Only the assembly uses them.
const (
	protWrite, protReadWrite, protExec = 0x2, 0x3, 0x4
	mapHeap                            = 0x22 // MAP_PRIVATE | MAP_ANONYMOUS
	mapFixed, mapNoReserve             = 0x10, 0x4000
	madvHugePage, madvCollapse         = 14, 25
	rtldNext                           = -1
	scProcessorsOnline                 = 84
)
