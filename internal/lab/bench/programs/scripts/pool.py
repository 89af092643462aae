"""A batch task whose forked workers read, and so copy, their parent's objects. Its argument is their memory in MiB."""

import multiprocessing
import sys
import zlib

WORKERS = 4
rows = [str(i) * 12 for i in range(int(sys.argv[1]) * 1400)]


def check(_: int) -> int:
    return sum(zlib.crc32(row.encode()) for _ in range(6) for row in rows)


with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
    sys.exit(len(set(pool.map(check, range(WORKERS), 1))) != 1)
