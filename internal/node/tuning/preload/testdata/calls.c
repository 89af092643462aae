// Checks that mmap and sysconf keep their promises under the library. It poses as both CPython and V8, and prints what it finds wrong.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

void Py_GetVersion(void) {}
void _ZN2v82V810GetVersionEv(void) {}

#define MiB (1L << 20)
#define HEAP (MAP_PRIVATE | MAP_ANONYMOUS)
#define RW (PROT_READ | PROT_WRITE)
#define CHECK(ok) ((ok) || printf("line %d: %s\n", __LINE__, #ok))

static int advised(void *at) {
	FILE *smaps = fopen("/proc/self/smaps", "r");
	char line[512];
	int inside = 0, found = 0;
	for (uintptr_t from, to; fgets(line, sizeof line, smaps);) {
		if (sscanf(line, "%lx-%lx ", &from, &to) == 2) inside = from <= (uintptr_t)at && (uintptr_t)at < to;
		found |= inside && !strncmp(line, "VmFlags:", 8) && strstr(line, " hg");
	}
	fclose(smaps);
	return found;
}

static long mapped(void) {
	long pages = 0;
	FILE *statm = fopen("/proc/self/statm", "r");
	CHECK(fscanf(statm, "%ld", &pages) == 1);
	fclose(statm);
	return pages * getpagesize();
}

static pthread_barrier_t together;

// Each arena must be empty, and no other thread's.
static void *arenas(void *mark) {
	pthread_barrier_wait(&together);
	for (int i = 0; i < 300; i++) {
		long size = i % 3 ? MiB / 4 : MiB;
		char *arena = mmap(0, size, RW, HEAP, -1, 0);
		for (long at = 0; at < size; at += MiB / 4) {
			CHECK(*(void **)(arena + at) == 0);
			*(void **)(arena + at) = mark;
		}
		sched_yield();
		for (long at = 0; at < size; at += MiB / 4) CHECK(*(void *volatile *)(arena + at) == mark);
		CHECK(munmap(arena, size) == 0);
	}
	return 0;
}

int main(int argc, char **argv) {
	int advise = !strcmp(argv[1], "true");
	CHECK(!advised(mmap(0, 2 * MiB, RW, HEAP, -1, 0))); // The process is still small.
	char *large = mmap(0, 64 * MiB, PROT_NONE, HEAP | MAP_NORESERVE, -1, 0);
	CHECK(advised(large) == advise);
	CHECK(mmap(large, MiB, RW, HEAP | MAP_FIXED, -1, 0) == large && advised(large) == advise);
	CHECK(advised(mmap(0, MiB, RW, HEAP, -1, 0)) == advise);
	CHECK(!advised(mmap(0, 8 * MiB, RW, HEAP | MAP_STACK, -1, 0)));
	CHECK(!advised(mmap(0, 8 * MiB, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0)));

	char *hint = (char *)0x2000000000;
	CHECK(mmap(hint, MiB / 2 - 4096, PROT_NONE, HEAP | MAP_NORESERVE, -1, 0) != hint);
	CHECK(mmap(hint, MiB, RW, HEAP, -1, 0) == hint);

	FILE *file = tmpfile();
	CHECK(pwrite(fileno(file), "x", 1, MiB) == 1 && *(char *)mmap(0, 1, PROT_READ, MAP_PRIVATE, fileno(file), MiB) == 'x');
	CHECK(mmap(0, 1L << 60, RW, HEAP, -1, 0) == MAP_FAILED && errno == ENOMEM);
	CHECK(mmap(0, 0, PROT_NONE, HEAP | MAP_NORESERVE, -1, 0) == MAP_FAILED && errno == EINVAL);
	CHECK(sysconf(_SC_NPROCESSORS_ONLN) == 777 && sysconf(_SC_PAGESIZE) == getpagesize());

	pthread_t threads[4];
	pthread_barrier_init(&together, 0, 5);
	for (int i = 0; i < 4; i++) pthread_create(threads + i, 0, arenas, threads + i);
	long before = mapped();
	pthread_barrier_wait(&together);
	for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
	CHECK(mapped() <= before + 2 * MiB);

	struct rlimit tight = {mapped() + 3 * MiB, RLIM_INFINITY};
	CHECK(setrlimit(RLIMIT_AS, &tight) == 0);
	for (int i = 0; i < 3; i++) CHECK(mmap(0, MiB, RW, HEAP, -1, 0) != MAP_FAILED);
}
