"""Moves files between the local disk and the node, which stores, transfers and resumes them."""

import asyncio
import hashlib
import os
import secrets
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

from ._errors import ApiError, ZoweaveError, mark_as_submitted
from ._json import encode_json
from ._transport import Backoff, Transport
from ._types import File, Message, SendOptions, StrPath

_T = TypeVar("_T")

# A multiple of the node's part size.
_CHUNK_BYTES = 8 << 20
# Seconds for which one call is repeated while the node is unreachable or busy.
_RETRY_TIMEOUT = 300


async def submit_file(
    transport: Transport,
    agent: str,
    file_path: StrPath,
    name: str | None,
    options: SendOptions,
    submit_message: Callable[[File, SendOptions], Awaitable[str]],
) -> str:
    """Uploads only if the node lacks the file, which a restore can cause again."""
    options = {"idempotency_key": secrets.token_hex(16), **options}
    with await asyncio.to_thread(_open_regular_file, file_path) as source:
        file = await asyncio.to_thread(_describe_file, source, name or Path(file_path).name)
        while True:
            try:
                return await submit_message(file, options)
            except ZoweaveError as error:
                if getattr(error.__cause__ or error, "code", None) != "needs_upload":
                    raise
                options["retry"] = error.may_have_been_applied
            if not options["retry"]:
                await _upload_content(transport, agent, source, file)
                continue
            with mark_as_submitted():
                await _upload_content(transport, agent, source, file)


async def upload_file(transport: Transport, agent: str, path: StrPath, name: str | None) -> File:
    with await asyncio.to_thread(_open_regular_file, path) as source:
        file = await asyncio.to_thread(_describe_file, source, name or Path(path).name)
        await _upload_content(transport, agent, source, file)
        return file


async def save_payload(
    transport: Transport, message: Message, path: StrPath, overwrite: bool
) -> None:
    target = Path(path)
    payload = message.payload
    if isinstance(payload, File):
        sha256 = payload.sha256
    else:
        if not isinstance(payload, bytes):
            payload = payload.encode() if isinstance(payload, str) else encode_json(payload)
        sha256 = hashlib.sha256(payload).hexdigest()
    if not overwrite and await asyncio.to_thread(_is_saved, target, sha256):
        return
    temporary_path = target.with_name(f".zoweave-{secrets.token_hex(8)}.partial")
    try:
        with temporary_path.open("xb") as output:
            if isinstance(payload, File):
                await _download_content(transport, message.agent, payload, output)
            else:
                await asyncio.to_thread(output.write, payload)
            await asyncio.to_thread(_sync_file, output)
        await asyncio.to_thread(_publish_file, temporary_path, target, sha256, overwrite)
    finally:
        temporary_path.unlink(missing_ok=True)


async def _upload_content(transport: Transport, agent: str, source: BinaryIO, file: File) -> None:
    path = f"/v1/agents/{agent}/files/{file.sha256}/content?size_bytes={file.size_bytes}"
    offset = 0
    while True:
        length = min(_CHUNK_BYTES, file.size_bytes - offset)
        chunk = await asyncio.to_thread(_read_chunk, source, offset, length)
        try:
            status = await _retry_call(transport.send_request, "PUT", f"{path}&{offset=}", chunk)
        except ApiError as error:
            # The node has lost earlier chunks. Its answer to the first says where to continue.
            if error.code != "invalid_state":
                raise
            offset = 0
            continue
        if status["is_complete"]:
            return
        offset = status["stored_bytes"]


async def _download_content(transport: Transport, agent: str, file: File, output: BinaryIO) -> None:
    path = f"/v1/agents/{agent}/files/{file.sha256}/content?max_bytes={_CHUNK_BYTES}"
    digest, chunk = hashlib.sha256(), b""
    for offset in range(0, file.size_bytes, _CHUNK_BYTES):
        download = _retry_call(transport.fetch_bytes, f"{path}&{offset=}")
        chunk = (await _gather_all(download, *_store_chunk(output, digest.update, chunk)))[0]
    await _gather_all(*_store_chunk(output, digest.update, chunk))
    if digest.hexdigest() != file.sha256:
        raise ZoweaveError(f"the downloaded content does not have the sha256 {file.sha256}")


def _store_chunk(
    output: BinaryIO, update_digest: Callable[[bytes], None], chunk: bytes
) -> list[Awaitable[object]]:
    return [asyncio.to_thread(_write_chunk, output, chunk), asyncio.to_thread(update_digest, chunk)]


async def _gather_all(*calls: Awaitable[Any]) -> list[Any]:
    """Lets every call end before it raises an error, so that none outlives the file."""
    results = await asyncio.gather(*calls, return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return results


async def _retry_call(call: Callable[..., Awaitable[_T]], *arguments: object) -> _T:
    backoff, deadline = Backoff(), time.monotonic() + _RETRY_TIMEOUT
    while True:
        try:
            return await call(*arguments)
        except ZoweaveError as error:
            if not error.is_transient or time.monotonic() >= deadline:
                raise
            await backoff.sleep(error)


def _open_regular_file(path: StrPath) -> BinaryIO:
    # It is read twice, and a pipe would block.
    if Path(path).exists() and not Path(path).is_file():
        raise ValueError(f"path {os.fspath(path)!r} is not a regular file")
    return Path(path).open("rb")


def _describe_file(source: BinaryIO, name: str) -> File:
    digest = hashlib.sha256()
    while chunk := source.read(1 << 20):
        digest.update(chunk)
    return File(name, source.tell(), digest.hexdigest())


def _read_chunk(source: BinaryIO, offset: int, length: int) -> bytes:
    source.seek(offset)
    if len(chunk := source.read(length)) < length:
        raise OSError(f"{source.name} was truncated during its upload")
    return chunk


def _write_chunk(output: BinaryIO, chunk: bytes) -> None:
    output.write(chunk)
    # Linux then starts writing to the disk, so the last sync has little left to do.
    if chunk and hasattr(os, "posix_fadvise"):
        offset = output.tell() - len(chunk)
        os.posix_fadvise(output.fileno(), offset, len(chunk), os.POSIX_FADV_DONTNEED)


def _is_saved(target: Path, sha256: str) -> bool:
    """An equal file is no error, so that a redelivered message's handler can run again."""
    if not os.path.lexists(target):
        return False
    if target.is_file():
        with target.open("rb") as existing:
            if _describe_file(existing, target.name).sha256 == sha256:
                return True
    raise FileExistsError(f"{target} exists with other content; pass overwrite=True to replace it")


def _sync_file(output: BinaryIO) -> None:
    output.flush()
    os.fsync(output.fileno())


def _publish_file(source: Path, target: Path, sha256: str, overwrite: bool) -> None:
    """Unlike a rename, a link fails if a concurrent call has created target."""
    try:
        (os.replace if overwrite else os.link)(source, target)
    except FileExistsError:
        if not _is_saved(target, sha256):
            raise
    if os.name == "posix":
        descriptor = os.open(target.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
