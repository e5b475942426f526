"""The way into the native module. It is loaded on first use, so that all else works without it."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, TypeVar

from . import errors

if TYPE_CHECKING:
    from ._native import Client, Results, TlsJobs, _Settings

T = TypeVar("T")


def open_client(settings: _Settings) -> tuple[Client, list[str], TlsJobs]:
    try:
        from ._native import Client
    except ModuleNotFoundError as error:
        raise ImportError(
            "`Client` needs the package's native module: install the package with pip"
        ) from error
    return Client.open(settings)


@contextmanager
def running(results: Results[T]) -> Iterator[Results[T]]:
    """Within this, `results` raises the package's exceptions. Its task ends with the block."""
    from ._native import Failure

    try:
        yield results
    except Failure as failure:
        name, *arguments = failure.args
        raise getattr(errors, name)(*arguments) from None
    finally:
        results.close()
