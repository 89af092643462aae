"""Calls whichever scheduler leads, in JSON over mutual TLS. Every call that goes through here must be safe to repeat."""

import json
import operator
import os
import re
import ssl
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, cast

import urllib3

from ._errors import (
    AlreadyExists,
    CertificateError,
    Error,
    InvalidArgument,
    NotFound,
    PermissionDenied,
    ResourceExhausted,
    Unavailable,
)
from ._records import JSON
from ._revoked import is_listed
from ._spec import utf8
from ._turns import Turns
from ._upload import MAX_REQUEST

_CONNECTIONS = 32
"""The most that are open to one scheduler, which allows a certificate 256."""

_CONNECT, _SILENCE = 5, 10
_PIECE = 64 << 10
"""A socket's timeout covers a whole write, so a body is written in pieces."""
_MOST_UNSEEN, _SLOWEST_LINK = 4 << 20, 64 << 10
"""A request's last bytes wait unseen in the kernel's buffers. They are given the time that they take at so many bytes a second."""
_PAUSE = 0.2
_LIMIT_PATIENCE = 2.0
"""A rate limit passes within a second. A limit that outlasts this, such as a full queue, is the caller's to handle."""

_TICKET = "Sublet-Ticket"
"""A call that could undo a later one is refused with this header, and counts only when repeated with it. So a late copy does nothing."""

_ADDRESS = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([\w.-]+)):(\d{1,5})")
_REFUSALS: dict[str, type[Error]] = {
    "invalid_argument": InvalidArgument,
    "permission_denied": PermissionDenied,
    "unauthenticated": PermissionDenied,
    "not_found": NotFound,
    "already_exists": AlreadyExists,
    "resource_exhausted": ResourceExhausted,
    "unavailable": Unavailable,
    "deadline_exceeded": Unavailable,
    "canceled": Unavailable,
    "internal": Unavailable,
    "unknown": Unavailable,
}


def _context(certs: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # _Connection checks the role in its place.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # The cluster's CA may be an intermediate.
    try:
        context.load_verify_locations(certs / "ca.crt")
        if (certs / "next.pem").exists():  # A renewal that was cut short. It stands for both files.
            context.load_cert_chain(certs / "next.pem")
        else:
            context.load_cert_chain(certs / "tls.crt", certs / "tls.key")
    except OSError as error:
        raise CertificateError(
            f"can't load ca.crt, tls.crt and tls.key from {certs}: {error.strerror}; "
            "point certs or SUBLET_CERTS at a folder that 'sublet pki enrol' has filled"
        ) from error
    return context


class _Identity:
    """A folder, read for each new connection. In the middle of a renewal, the last good reading stays in force."""

    def __init__(self, certs: Path) -> None:
        self._certs, self._last = certs, _context(certs)

    def context(self) -> ssl.SSLContext:
        try:
            self._last = _context(self._certs)
        except CertificateError:
            pass
        return self._last

    def revokes(self, certificate: JSON) -> bool:
        try:
            return is_listed(certificate, (self._certs / "revoked").read_text().split())
        except FileNotFoundError:
            return False


class _Connection(urllib3.connection.HTTPSConnection):
    """Sends nothing to a server that is not a scheduler: a job holds secrets, and a node has a certificate too."""

    def __init__(self, *args: Any, identity: _Identity, **options: Any) -> None:
        super().__init__(*args, **options)
        self._identity = identity

    def connect(self) -> None:
        self.ssl_context = self._identity.context()
        super().connect()
        certificate = cast(JSON, cast(ssl.SSLSocket, self.sock).getpeercert())
        roles = [value for part in certificate["subject"] for name, value in part if name == "organizationalUnitName"]
        if roles != ["scheduler"]:
            raise ssl.SSLCertVerificationError(1, f"its certificate's role is {'/'.join(roles)}, not scheduler")
        if self._identity.revokes(certificate):
            raise ssl.SSLCertVerificationError(1, "its certificate is revoked")

    def send(self, data: Any) -> None:
        if self.sock:  # urllib3 would keep the timeout for connecting.
            self.sock.settimeout(_SILENCE)
        super().send(data)


class _Pool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _Connection

    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self.turns = Turns(_CONNECTIONS)


def _pool(address: str, identity: _Identity) -> _Pool:
    match = _ADDRESS.fullmatch(address)
    if not match or not 0 < int(match[3]) < 65536:
        raise InvalidArgument(f"schedulers: {address!r} is not HOST:PORT")
    return _Pool(
        match[1] or match[2],
        int(match[3]),
        retries=False,
        maxsize=_CONNECTIONS,
        block=True,
        assert_hostname=False,
        identity=identity,
    )


def _post(pool: _Pool, method: str, body: bytes, ticket: str) -> "urllib3.BaseHTTPResponse":
    pieces = [body[at : at + _PIECE] for at in range(0, len(body), _PIECE)]
    headers = {"Content-Type": "application/json", "Content-Length": str(len(body)), _TICKET: ticket}
    timeout = urllib3.Timeout(connect=_CONNECT, read=_SILENCE + min(len(body), _MOST_UNSEEN) // _SLOWEST_LINK)
    try:
        return pool.urlopen("POST", "/" + method, body=pieces, headers=headers, timeout=timeout, pool_timeout=5)
    except urllib3.exceptions.HTTPError as error:
        cause = error.__cause__ or error.__context__ or error
        if isinstance(cause, ssl.SSLCertVerificationError):
            raise CertificateError(f"it is not trusted: {cause}") from error
        if isinstance(cause, ssl.SSLError) and "CERTIFICATE" in (cause.reason or ""):
            raise CertificateError("it refuses this certificate, as expired, revoked or of another cluster") from error
        raise Unavailable(str(cause)) from error


def _ask(pool: _Pool, method: str, body: bytes) -> JSON:
    reply = _post(pool, method, body, "new")
    while ticket := reply.headers.get(_TICKET):
        reply = _post(pool, method, body, ticket)
    if reply.status == 200:
        return cast(JSON, json.loads(reply.data))
    if reply.headers.get("Content-Type") != "application/json":
        raise Error(f"the scheduler answers {method} with HTTP {reply.status}; its release may be too old for that")
    refusal = json.loads(reply.data)
    raise _REFUSALS.get(refusal["code"], Error)(refusal.get("message", refusal["code"]))


def _integer(value: Any) -> int:
    """Lets an integer of NumPy's through."""
    try:
        return operator.index(value)
    except TypeError:
        raise InvalidArgument(f"an argument is a {type(value).__name__}, where text or a whole number belongs") from None


class Transport:
    """It is safe for use by several threads, and after a fork."""

    def __init__(self, addresses: Sequence[str], certs: Path, patience: float) -> None:
        if not addresses:
            raise InvalidArgument("schedulers: give at least one HOST:PORT")
        self._addresses, self._identity, self._patience = addresses, _Identity(certs), patience
        self._leader, self._closed = 0, False
        self._open()

    def _open(self) -> None:
        self._pools = [_pool(address, self._identity) for address in self._addresses]
        self._process = os.getpid()

    def close(self) -> None:
        self._closed = True
        for pool in self._pools:
            pool.close()

    def call(self, method: str, request: JSON, *, adds: bool = False) -> JSON:
        """Asks each scheduler in turn, until one answers or patience runs out.

        A limit may refuse a call before the scheduler has looked at it. So if the call adds something, and an earlier
        try may have done so, that refusal does not mean that nothing was changed.
        """
        if self._process != os.getpid():  # Processes that shared a connection would read each other's replies.
            self._open()
        body = utf8("the request", json.dumps(request, ensure_ascii=False, separators=(",", ":"), default=_integer))
        if len(body) > MAX_REQUEST:
            raise InvalidArgument(
                "the request is over 16 MiB, which holds about 12 MiB of files and input; "
                "split the job, or give them as files, which go to the store if the scheduler has one"
            )
        failures: dict[str, Error] = {}
        in_doubt, since = False, None
        while not self._closed:
            limit, first = None, self._leader
            for i in (*range(first, len(self._pools)), *range(first)):
                try:
                    with self._pools[i].turns.take():
                        reply = _ask(self._pools[i], method, body)
                except (Unavailable, CertificateError) as error:
                    failures[self._addresses[i]] = error
                    in_doubt |= adds and isinstance(error, Unavailable)
                    continue
                except ResourceExhausted as error:
                    self._leader, limit = i, error
                    break
                self._leader = i
                return reply
            since = since or time.monotonic()
            waited = time.monotonic() - since
            told = "; ".join(f"{address}: {error}" for address, error in failures.items())
            refusal: Error | None = limit if waited >= min(_LIMIT_PATIENCE, self._patience) else None
            if not limit and all(isinstance(error, CertificateError) for error in failures.values()):
                refusal = CertificateError(told)
            if refusal:
                raise Unavailable(f"one try had no answer, and a later one was refused: {refusal}") if in_doubt else refusal
            if waited >= self._patience:
                raise Unavailable(f"no scheduler could answer for {self._patience:g} s: {told}")
            time.sleep(_PAUSE)
        raise (Unavailable if in_doubt else Error)("the client is closed")
