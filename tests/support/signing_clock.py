"""Lets a test sign requests with a wrong clock."""

import contextlib
import datetime
import types
from collections.abc import Callable, Iterator
from unittest import mock

from botocore.compat import HAS_CRT


@contextlib.contextmanager
def use_signing_clock(get_unix_time: Callable[[], float]) -> Iterator[None]:
    """Replaces the clock with which botocore signs requests."""

    def get_datetime(*_: object, **__: object) -> datetime.datetime:
        return datetime.datetime.fromtimestamp(get_unix_time(), datetime.UTC)

    clock = types.SimpleNamespace(utcnow=get_datetime, strptime=datetime.datetime.strptime)
    with (
        mock.patch("botocore.auth.datetime", types.SimpleNamespace(datetime=clock)),
        mock.patch("botocore.auth.get_current_datetime", get_datetime, create=True),
        # With awscrt, a client signs in another module.
        mock.patch("botocore.crt.auth.get_current_datetime", get_datetime) if HAS_CRT else contextlib.nullcontext(),
    ):
        yield
