"""The terms of a replicated node, which order its active replicas (docs/api.md)."""

from typing import NamedTuple


class Term(NamedTuple):
    register_id: str
    number: int


def parse_term(header: bytes) -> Term | None:
    register_id, _, number = header.strip().rpartition(b":")
    if register_id and register_id.isascii() and number.isdigit():
        return Term(register_id.decode(), int(number))
    return None


class TermTracker:
    """The highest term of each register that any response has had."""

    def __init__(self) -> None:
        self.header_line = ""
        self._highest_numbers: dict[str, int] = {}

    def record_term(self, term: Term | None) -> None:
        if term and not self.is_superseded(term):
            self._highest_numbers[term.register_id] = term.number
            self.header_line = f"Zoweave-Term: {term.register_id}:{term.number}\r\n"

    def is_superseded(self, term: Term | None) -> bool:
        return term is not None and term.number < self._highest_numbers.get(term.register_id, 0)
