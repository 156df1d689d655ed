#!/usr/bin/env python3
"""Checks the bug index and the lists of known issues against the files in journal/bugs."""

import argparse
import re
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
INDEX_PATH = ROOT_DIRECTORY / "journal/bugs/README.md"
KNOWN_ISSUES_PATH = ROOT_DIRECTORY / "journal/bugs/known-issues.md"
MAX_README_ISSUE_COUNT = 10
STATES = ("open", "partly fixed", "fixed")
HEADER_PATTERN = re.compile(rf"# (\d+\.\d+) (.+)\n+State: ({'|'.join(STATES)})\n")
INDEX_INTRODUCTION = """# Bugs

Each file has a bug's symptom, cause, fix, tests and cost. Two files with one id cover different
components. `scripts/check_bug_index.py --write` generates this page. The
[known issues](known-issues.md) rank the unfixed bugs.
"""


@dataclass(frozen=True)
class Bug:
    bug_id: str
    title: str
    state: str
    file_name: str


def read_bugs() -> list[Bug]:
    """Returns the bugs in the order of their ids. Exits if a file's header is malformed."""
    bugs = []
    for path in sorted(set(INDEX_PATH.parent.glob("*.md")) - {INDEX_PATH, KNOWN_ISSUES_PATH}):
        header = HEADER_PATTERN.match(path.read_text(encoding="utf-8"))
        if header is None or not path.name.startswith(f"{header[1]}-"):
            sys.exit(f"{path}: expected '# ID Title' with the file's id, then 'State:' in {STATES}")
        bugs.append(Bug(header[1], header[2], header[3], path.name))
    return sorted(bugs, key=lambda bug: [int(number) for number in bug.bug_id.split(".")])


def format_entry(bug: Bug) -> str:
    return f"- [{bug.bug_id}]({bug.file_name}) {bug.title}\n"


def format_index(bugs: list[Bug]) -> str:
    index = INDEX_INTRODUCTION
    for state in STATES:
        index += f"\n## {state.capitalize()}\n\n"
        index += "".join(format_entry(bug) for bug in bugs if bug.state == state)
    return index


def get_section(page: str, heading: str) -> str:
    """Returns the text under the second-level `heading` of `page`, or "" if there is none."""
    return page.partition(f"\n## {heading}\n")[2].partition("\n## ")[0]


def find_index_errors(bugs: list[Bug], index: str) -> list[str]:
    errors = [
        f"journal/bugs/README.md does not list {bug.file_name} as {bug.state}"
        for bug in bugs
        if f"]({bug.file_name})" not in get_section(index, bug.state.capitalize())
    ]
    if index != format_index(bugs):
        errors.append("journal/bugs/README.md is outdated; run scripts/check_bug_index.py --write")
    return errors


def find_known_issue_errors(bugs: list[Bug], known_issues: str) -> list[str]:
    listed = set(re.findall(r"^- \[[\d.]+\]\(([^)]+)\) \S", known_issues, re.MULTILINE))
    unfixed = {bug.file_name for bug in bugs if bug.state != "fixed"}
    page = KNOWN_ISSUES_PATH.relative_to(ROOT_DIRECTORY)
    return [
        *(f"{page} lacks {name}" for name in sorted(unfixed - listed)),
        *(f"{page}: issue {name} is fixed or has no file" for name in sorted(listed - unfixed)),
    ]


def find_readme_errors(readme: str, known_issues: str) -> list[str]:
    """Checks that each of the README's issues repeats a line of `known_issues`."""
    section = get_section(readme, "Known issues")
    section = section.replace("](journal/bugs/", "](").replace("](docs/", "](../../docs/")
    entries = [line for line in section.splitlines() if line.startswith("- ")]
    errors = [
        f"README.md: journal/bugs/known-issues.md lacks the line {entry!r}"
        for entry in entries
        if entry not in known_issues.splitlines()
    ]
    if len(entries) > MAX_README_ISSUE_COUNT:
        errors.append(f"README.md has {len(entries)} known issues, over {MAX_README_ISSUE_COUNT}")
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write", action="store_true", help="rewrite the index before the check")
    arguments = parser.parse_args()
    bugs = read_bugs()
    if arguments.write:
        INDEX_PATH.write_text(format_index(bugs), encoding="utf-8")
    errors = find_index_errors(bugs, INDEX_PATH.read_text(encoding="utf-8"))
    readme = (ROOT_DIRECTORY / "README.md").read_text(encoding="utf-8")
    known_issues = KNOWN_ISSUES_PATH.read_text(encoding="utf-8")
    errors += find_known_issue_errors(bugs, known_issues)
    errors += find_readme_errors(readme, known_issues)
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
