//go:build linux

// The library's functions. They follow the C calling convention, and refer to nothing but their own address, from which each finds the state.

#include "go_asm.h"
#include "textflag.h"

#define SYS_mmap 9
#define SYS_munmap 11
#define SYS_madvise 28

// STATE puts the address of the state in BX, in a function that the library has at the given address.
#define STATE(function, at) LEAQ function(SB), BX; ADDQ $(const_stateAt-at), BX

// void init(void)
TEXT init<>(SB), NOSPLIT|NOFRAME, $0
	PUSHQ BX
	STATE(init<>, const_initAt)
	CMPQ  state_Dlsym(BX), $0 // Before glibc 2.34 it is in libdl, which any other library that replaces mmap would need too.
	JEQ   done
	MOVQ  $const_rtldNext, DI
	LEAQ  state_MmapName(BX), SI
	CALL  state_Dlsym(BX)
	TESTQ AX, AX
	JZ    done
	MOVQ  AX, state_NextMmap(BX)
	MOVQ  $const_rtldNext, DI
	LEAQ  state_SysconfName(BX), SI
	CALL  state_Dlsym(BX)
	MOVQ  AX, state_NextSysconf(BX)

done:
	POPQ BX
	RET

// raw is mmap as the C library has it. An allocator may need it before init has run.
TEXT raw<>(SB), NOSPLIT|NOFRAME, $0
	PUSHQ BX
	MOVL  CX, R10
	MOVL  $SYS_mmap, AX
	SYSCALL
	CMPQ  AX, $-4096
	JLS   done
	STATE(raw<>, const_rawAt)
	XCHGQ AX, BX
	CALL  state_ErrnoLocation(AX)
	NEGL  BX
	MOVL  BX, (AX)
	MOVQ  $-1, AX

done:
	POPQ BX
	RET

// long sysconf(int name)
//
// Only the interpreter itself gets PYTHON_CPU_COUNT. An extension may have an entry for each CPU, and choose one by sched_getcpu.
#define INFO 32 // The size of a Dl_info,
#define BASE 8  // and the offset of its dli_fbase.
TEXT sysconf<>(SB), NOSPLIT|NOFRAME, $0
	MOVQ  (SP), AX // The caller.
	PUSHQ BX
	PUSHQ R12
	PUSHQ R13
	ADJSP $INFO
	STATE(sysconf<>, const_sysconfAt)
	MOVL  DI, R12
	CMPL  R12, $const_scProcessorsOnline
	JNE   pass
	CMPQ  state_CPython(BX), $0
	JEQ   pass
	CMPQ  state_Dladdr(BX), $0
	JEQ   pass

	MOVQ  AX, DI
	MOVQ  SP, SI
	CALL  state_Dladdr(BX)
	TESTL AX, AX
	JZ    pass
	MOVQ  BASE(SP), R13
	MOVQ  state_CPython(BX), DI
	MOVQ  SP, SI
	CALL  state_Dladdr(BX)
	CMPQ  R13, BASE(SP)
	JNE   pass

	LEAQ  state_CountName(BX), DI
	CALL  state_Getenv(BX)
	TESTQ AX, AX
	JZ    pass
	MOVQ  AX, DI
	CALL  state_Atol(BX)
	TESTQ AX, AX
	JGT   done

pass:
	// Before init has run, this is glibc's __sysconf: the caller may be an allocator, which its dlsym would call. That of musl calls none.
	MOVQ  state_NextSysconf(BX), AX
	TESTQ AX, AX
	JNZ   found
	MOVQ  $const_rtldNext, DI
	LEAQ  state_SysconfName(BX), SI
	CALL  state_Dlsym(BX)
	MOVQ  AX, state_NextSysconf(BX)

found:
	MOVL R12, DI
	CALL AX

done:
	ADJSP $-INFO
	POPQ  R13
	POPQ  R12
	POPQ  BX
	RET

// void *mmap(void *hint, size_t length, int protection, int flags, int file, off_t offset)
#define LENGTH R12
#define RESULT R13
TEXT mmap<>(SB), NOSPLIT|NOFRAME, $0
	PUSHQ BX
	PUSHQ LENGTH
	PUSHQ RESULT
	STATE(mmap<>, const_mmapAt)
	MOVQ  SI, LENGTH

	// Files, shared memory, stacks and code are left as they are.
	MOVL  CX, AX
	ANDL  $~(const_mapFixed|const_mapNoReserve), AX
	CMPL  AX, $const_mapHeap
	JNE   pass
	TESTL $const_protExec, DX
	JNZ   pass

	// V8 asks for each 256 KiB of its heap at a random address.
	CMPQ  state_V8(BX), $0
	JEQ   other
	TESTL $const_mapFixed, CX
	JNZ   other
	CMPQ  LENGTH, $const_v8Page
	JEQ   v8

other:
	CMPQ state_Advise(BX), $0
	JEQ  pass
	LOCK
	ADDQ LENGTH, state_Mapped(BX)
	CMPQ state_Mapped(BX), $const_leastMapped
	JLO  pass
	CMPQ LENGTH, $const_hugeSize
	JHS  advise

	// The JVM puts its heap, a piece at a time, over addresses that it has reserved.
	TESTL $const_mapFixed, CX
	JZ    small
	TESTL $const_protWrite, DX
	JNZ   advise

small:
	CMPQ  state_CPython(BX), $0
	JEQ   pass
	TESTQ DI, DI
	JNZ   pass
	CMPL  DX, $const_protReadWrite
	JNE   pass
	CMPL  CX, $const_mapHeap
	JNE   pass
	CMPQ  LENGTH, $const_arena
	JEQ   arena
	CMPQ  LENGTH, $const_oldArena
	JEQ   arena

pass:
	CALL state_NextMmap(BX)
	JMP  done

advise:
	CALL state_NextMmap(BX)
	CMPQ AX, $-1
	JEQ  done
	MOVQ AX, RESULT
	MOVQ RESULT, DI
	MOVQ LENGTH, SI
	MOVL $const_madvHugePage, DX
	MOVL $SYS_madvise, AX
	SYSCALL
	JMP  result

v8:
	// With no hint, the kernel puts each just below the last. A huge page needs all eight of its parts mapped, and by then seven
	// are in use. So it is made when the next one begins.
	XORL  DI, DI
	CALL  state_NextMmap(BX)
	MOVQ  AX, RESULT
	CMPQ  state_Advise(BX), $0
	JEQ   result
	LEAQ  (RESULT)(LENGTH*1), DI
	TESTQ $(const_hugeSize-1), DI
	JNZ   result
	MOVQ  $const_hugeSize, SI
	MOVL  $const_madvCollapse, DX
	MOVL  $SYS_madvise, AX
	SYSCALL
	JMP   result

arena:
	// Whoever takes the spare part has it alone, so threads, signal handlers and forks need no lock.
	XORL  RESULT, RESULT
	XCHGQ RESULT, state_Spare(BX)
	TESTQ RESULT, RESULT
	JZ    fresh
	MOVQ  RESULT, SI
	NEGQ  SI
	ANDQ  $(const_hugeSize-1), SI
	CMPQ  SI, LENGTH
	JHS   cut
	MOVQ  RESULT, DI
	MOVL  $SYS_munmap, AX
	SYSCALL

fresh:
	// Twice the size has a whole huge page in it. The higher is kept, which lies next to the last.
	XORL DI, DI
	MOVQ $(2*const_hugeSize), SI
	MOVL $const_mapHeap, CX
	CALL state_NextMmap(BX)
	CMPQ AX, $-1
	JEQ  short
	LEAQ const_hugeSize(AX), RESULT
	ANDQ $-const_hugeSize, RESULT
	MOVQ AX, DI
	MOVQ RESULT, SI
	SUBQ DI, SI
	MOVL $SYS_munmap, AX
	SYSCALL
	LEAQ const_hugeSize(RESULT), DI
	NEGQ SI
	ADDQ $const_hugeSize, SI // The kernel refuses a length of zero, which does no harm.
	MOVL $SYS_munmap, AX
	SYSCALL
	MOVQ RESULT, DI
	MOVQ $const_hugeSize, SI
	MOVL $const_madvHugePage, DX
	MOVL $SYS_madvise, AX
	SYSCALL

cut:
	LEAQ  (RESULT)(LENGTH*1), DI
	TESTQ $(const_hugeSize-1), DI
	JZ    result
	XCHGQ DI, state_Spare(BX)
	TESTQ DI, DI // Another thread may have left a part meanwhile.
	JZ    result
	MOVQ  DI, SI
	NEGQ  SI
	ANDQ  $(const_hugeSize-1), SI
	MOVL  $SYS_munmap, AX
	SYSCALL
	JMP   result

short:
	// A limit on addresses may still have room for what was asked.
	XORL DI, DI
	MOVQ LENGTH, SI
	MOVL $const_protReadWrite, DX
	MOVL $const_mapHeap, CX
	MOVL $-1, R8
	XORL R9, R9
	JMP  pass

result:
	MOVQ RESULT, AX

done:
	POPQ RESULT
	POPQ LENGTH
	POPQ BX
	RET

// func entries() (init, raw, sysconf, mmap *byte)
TEXT ·entries(SB), NOSPLIT, $0-32
	LEAQ init<>(SB), AX
	MOVQ AX, init+0(FP)
	LEAQ raw<>(SB), AX
	MOVQ AX, raw+8(FP)
	LEAQ sysconf<>(SB), AX
	MOVQ AX, sysconf+16(FP)
	LEAQ mmap<>(SB), AX
	MOVQ AX, mmap+24(FP)
	RET
