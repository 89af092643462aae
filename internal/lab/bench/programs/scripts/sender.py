"""A batch task that sends 4 GiB in small writes to the address that is its argument, which answers with the bytes that it got."""

import socket
import sys

BLOCK, BLOCKS = bytes(8192), 1 << 19
host, port = sys.argv[1].split(":")

with socket.create_connection((host, int(port))) as sink:
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(BLOCKS):
        sink.sendall(BLOCK)
    sink.shutdown(socket.SHUT_WR)
    sys.exit(int(sink.makefile().read()) != len(BLOCK) * BLOCKS)
