//go:build linux

package linuxtest

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// load does its steps in order, then sleeps for ever.
//
//	hold=SIZE   fault in that much more memory
//	cache=SIZE  write a file of that size in $TMPDIR, sync it and read it twice
//	cold=SIZE   the same, but read it never
//	scan=SIZE   the same, but map it, and from now on read it over and over
//	reread=FILE read the files of those steps over and over, until FILE is there
//	map=FILE    map that file, and read each of its pages; read=FILE, read it three times and close it
//	sparse=SIZE map that much, and touch one page in sixteen
//	holed=SIZE  map that much, and touch all but one page in twenty-four
//	grow=SIZE   fault in that much more memory, one page at a time
//	freed=SIZE  the same, and give it back with MADV_FREE; reused=SIZE, and then write to it again
//	lock=SIZE   map a file of that size, and lock it in memory
//	sockets=N   connect to itself so many times, and send until each connection is full
//	miss=N      look up so many files that are not there
//	files=N     write so many files of a page each in /dev/shm
//	mappings=N  make so many; likewise pipes=N, and unnamed=N for open files with no name
//	garbage=SIZE keep about that much in small objects, and from now on replace them
//	membind=NODE take memory only from that NUMA node
//	fork        start a child that shares all of its memory, and sleeps
//	commit      write a little to a file and sync it, again and again
//	epoll       from now on wait in epoll_wait, deaf to signals, and print the error if that ends
//	spin        burn a core from now on
//	serve=CORES answer random requests from now on, which take that much CPU between them
//	surge=SIZE  have those requests fault in that much memory, in small pages; hugesurge=SIZE, in huge ones
//	latency     print how they have fared since this was last asked: see [server.latency]
//	small       refuse huge pages
//	say=TEXT    print a line
//	await=FILE  wait until the file is there
//	append=FILE add a line to the file
//	poke=FILE   from now on, at each SIGUSR1, write its first byte and print how long that took
//	deaf        ignore SIGTERM
//	polite      exit 0 on SIGTERM
//	exit=CODE
func load(steps []string) int {
	for i, step := range steps {
		verb, value, _ := strings.Cut(step, "=")
		if verb == "membind" {
			fmt.Fprintln(os.Stderr, "load:", membind(value, steps[i+1:]))
			return 99
		}
		if err := do(verb, value); err != nil {
			fmt.Fprintf(os.Stderr, "load: %s: %v\n", step, err)
			return 99
		}
	}
	for {
		time.Sleep(time.Hour)
	}
}

func do(verb, value string) error {
	switch verb {
	case "map", "read":
		return useFile(verb, value)
	case "commit":
		return commit()
	case "epoll":
		return epoll()
	case "spin":
		go func() {
			for n := 0; n >= 0; n++ {
			}
		}()
	case "serve":
		cores, err := strconv.ParseFloat(value, 64)
		served.serve(cores)
		return err
	case "surge", "hugesurge":
		size, err := grant.ParseBytes(value)
		return cmp.Or(err, served.surge(size, map[string]int{"surge": unix.MADV_NOHUGEPAGE, "hugesurge": unix.MADV_HUGEPAGE}[verb]))
	case "small":
		return unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0)
	case "latency":
		fmt.Println(served.latency())
	case "say":
		fmt.Println(value)
	case "await":
		for unix.Access(value, unix.F_OK) != nil {
			time.Sleep(20 * time.Millisecond)
		}
	case "append":
		f, err := os.OpenFile(value, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
		if err == nil {
			_, err = f.WriteString("ran\n")
		}
		return err
	case "poke":
		return poke(value)
	case "deaf":
		signal.Ignore(unix.SIGTERM)
	case "polite":
		term := make(chan os.Signal, 1)
		signal.Notify(term, unix.SIGTERM)
		go func() { <-term; fmt.Println("goodbye"); os.Exit(0) }()
	case "exit":
		code, _ := strconv.Atoi(value)
		os.Exit(code)
	default:
		return take(verb, value)
	}
	return nil
}

// take does the steps that take memory.
func take(verb, value string) error {
	switch verb {
	case "hold":
		size, err := grant.ParseBytes(value)
		_, mapErr := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
		return cmp.Or(err, mapErr)
	case "cache", "cold", "scan":
		return cache(verb, value)
	case "reread":
		return reread(value)
	case "sparse":
		return touch(value, func(page int) bool { return page%16 == 0 })
	case "holed":
		return touch(value, func(page int) bool { return page%24 != 0 })
	case "grow":
		return touch(value, func(int) bool { return true })
	case "freed", "reused":
		return freeLazily(value, verb == "reused")
	case "lock":
		return lockFile(value)
	case "sockets":
		return fillSockets(value)
	case "miss":
		return miss(value)
	case "files":
		return smallFiles(value)
	case "mappings", "pipes", "unnamed":
		return makeObjects(verb, value)
	case "garbage":
		return garbage(value)
	case "fork":
		return fork()
	}
	return os.ErrInvalid
}

func cache(how, amount string) error {
	size, err := grant.ParseBytes(amount)
	f, openErr := os.CreateTemp("", "cache")
	if err := cmp.Or(err, openErr); err != nil {
		return err
	}
	block := make([]byte, 2*grant.MiB)
	for i := range size / grant.Bytes(len(block)) {
		_, wrote := f.Write(block)
		if err = cmp.Or(err, wrote); i%8 == 7 { // Little is ever dirty.
			err = cmp.Or(err, f.Sync())
		}
	}
	err = cmp.Or(err, f.Sync())
	if err := cmp.Or(err, os.Remove(f.Name())); err != nil {
		return err
	}
	switch kept = append(kept, f); how {
	case "cache":
		for range 2 {
			_, read := io.Copy(io.Discard, io.NewSectionReader(f, 0, int64(size)))
			err = cmp.Or(err, read)
		}
	case "scan":
		var pages []byte
		pages, err = unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
		go func() {
			for ; ; time.Sleep(20 * time.Millisecond) {
				for i := 0; i < len(pages); i += os.Getpagesize() {
					atomic.LoadUint32((*uint32)(unsafe.Pointer(&pages[i])))
				}
			}
		}()
	}
	return err
}

func useFile(how, name string) error {
	f, err := os.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	if how == "map" {
		_, mapErr := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
		return cmp.Or(err, mapErr)
	}
	for range 3 {
		_, read := io.Copy(io.Discard, io.NewSectionReader(f, 0, size))
		err = cmp.Or(err, read)
	}
	return err
}

var kept []*os.File // From the garbage collector.

func reread(until string) error {
	for ; unix.Access(until, unix.F_OK) != nil; time.Sleep(20 * time.Millisecond) {
		for _, f := range kept {
			if _, err := io.Copy(io.Discard, io.NewSectionReader(f, 0, math.MaxInt64)); err != nil {
				return err
			}
		}
	}
	return nil
}

func touch(amount string, touches func(page int) bool) error {
	size, err := grant.ParseBytes(amount)
	pages, mapErr := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	for page := range len(pages) / os.Getpagesize() {
		if touches(page) {
			pages[page*os.Getpagesize()] = 1
		}
	}
	return cmp.Or(err, mapErr)
}

func freeLazily(amount string, reuse bool) error {
	size, err := grant.ParseBytes(amount)
	pages, mapErr := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
	err = cmp.Or(err, mapErr, unix.Madvise(pages, unix.MADV_FREE))
	for at := 0; reuse && at < len(pages); at += os.Getpagesize() {
		pages[at] = 1
	}
	return err
}

// rawAt makes a system call on a path, of which Go's scheduler is not told. In an emulated machine any call takes long enough to
// keep the scheduler's monitor awake, which then costs several times as much as the calls do.
func rawAt(call uintptr, path string, flags, mode uintptr) (fd uintptr, errno unix.Errno) {
	name, cwd := append([]byte(path), 0), unix.AT_FDCWD
	fd, _, errno = unix.RawSyscall6(call, uintptr(cwd), uintptr(unsafe.Pointer(&name[0])), flags, mode, 0, 0)
	return fd, errno
}

func miss(count string) error {
	n, err := strconv.Atoi(count)
	prefix := fmt.Sprintf("%s/%d-", os.TempDir(), os.Getpid())
	for i := range n {
		_, _ = rawAt(unix.SYS_FACCESSAT, fmt.Sprintf("%s%0200d", prefix, i), unix.F_OK, 0) // A long name takes more of the kernel's memory.
	}
	return err
}

func smallFiles(count string) error {
	n, err := strconv.Atoi(count)
	for page := make([]byte, os.Getpagesize()); n > 0; n-- {
		fd, errno := rawAt(unix.SYS_OPENAT, fmt.Sprint("/dev/shm/", n), unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, 0o600)
		if errno == 0 {
			_, _, errno = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&page[0])), uintptr(len(page)))
			_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, fd, 0, 0)
		}
		if errno != 0 {
			return errno
		}
	}
	return err
}

func garbage(amount string) error {
	size, err := grant.ParseBytes(amount)
	objects := make([][]byte, size/256)
	fill := func() {
		for i := range objects {
			objects[i] = append(make([]byte, 0, 64+i%384), 1)
		}
	}
	fill()
	go func() {
		for {
			fill()
		}
	}()
	return err
}

// membind does as numactl does. A policy belongs to a thread, and exec makes that the only one.
func membind(node string, steps []string) error {
	runtime.LockOSThread()
	n, err := strconv.Atoi(node)
	var nodes unix.CPUSet
	nodes.Set(n)
	if err := cmp.Or(err, unix.SetMemPolicy(unix.MPOL_BIND, &nodes)); err != nil {
		return err
	}
	return unix.Exec(os.Args[0], append(os.Args[:1:1], steps...), os.Environ())
}

func fork() error {
	pid, _, errno := unix.RawSyscall(unix.SYS_CLONE, uintptr(unix.SIGCHLD), 0, 0)
	for errno == 0 && pid == 0 { // The child has no other thread, so it must keep out of Go's runtime.
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, 0, 0, 0, 0, 0, 0)
	}
	if errno != 0 {
		return errno
	}
	return nil
}

func commit() error {
	f, err := os.CreateTemp("", "commit")
	if err == nil {
		err = os.Remove(f.Name())
	}
	for ; err == nil; time.Sleep(5 * time.Millisecond) {
		if _, err = f.WriteAt(make([]byte, 64*grant.KiB), 0); err == nil {
			err = f.Sync()
		}
	}
	return err
}

func epoll() error {
	fd, err := unix.EpollCreate1(0)
	go func() {
		runtime.LockOSThread()
		var all unix.Sigset_t
		all.Val[0] = ^all.Val[0]
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, &all, nil) // Or the runtime's own signals would end the wait.
		_, err := unix.EpollWait(fd, make([]unix.EpollEvent, 1), -1)
		fmt.Println("epoll_wait:", err)
	}()
	return err
}

func poke(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, unix.SIGUSR1)
	go func() {
		for range asked {
			began := time.Now()
			if _, err := f.WriteAt([]byte{0}, 0); err != nil {
				fmt.Println(err)
			} else {
				fmt.Println(time.Since(began))
			}
		}
	}()
	return err
}
