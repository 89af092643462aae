"""Reads the list of revoked certificates that the authority keeps in an identity's folder."""

import ssl
import time
from collections.abc import Iterable

from ._records import JSON


def is_listed(certificate: JSON, entries: Iterable[str]) -> bool:
    """Says whether an entry names a scheduler's certificate, one of its parents, or its name after it was enrolled."""
    subject = [(name, value) for part in certificate["subject"] for name, value in part]
    serials = {certificate["serialNumber"].lower().lstrip("0")}
    enrolled = time.strftime("%Y-%m-%dT%H:%M:%S.000000000Z", time.gmtime(ssl.cert_time_to_seconds(certificate["notBefore"])))
    for kind, _, value in (text.partition(" ") for name, text in subject if name == "description"):
        if kind == "parent":
            serials.add(value)
        elif kind == "enrolled":
            enrolled = value
    prefix = f"scheduler/{dict(subject).get('commonName')}@"  # The times have a fixed width, so they compare as text.
    return any(entry in serials or (entry.startswith(prefix) and entry > prefix + enrolled) for entry in entries)
