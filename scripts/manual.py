#!/usr/bin/env python3
"""Keeps the manual short, linked and true to the code.

  scripts/manual.py check     checks the word budgets and the links
  scripts/manual.py write     regenerates the marked parts of docs/reference, from build/holdup and the source
  scripts/manual.py current   fails if `write` would change anything

HOLDUP_BIN names another holdup program.
"""

import difflib
import json
import os
import re
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUDGETS = {"README.md": 4_000, "docs/*.md": 14_000, "docs/reference/**/*.md": 16_000}
GENERATED = re.compile(r"(?<=<!-- generated: )(\w+) -->\n.*?(?=<!-- end -->)", re.DOTALL)
SHARED_OPTIONS = ("--cluster", "--credentials", "--job", "--last", "--from", "--to")


def help_of(*command: str) -> str:
    program = os.environ.get("HOLDUP_BIN", ROOT / "build/holdup")
    return subprocess.check_output([program, *command, "--help"], text=True)


def entries_of(paragraph: str) -> list[tuple[str, str]]:
    """The name and description of each entry in one of CLI11's lists, whose descriptions begin in column 30."""
    entries = []
    for entry in re.split(r"\n(?=  \S)", paragraph)[1:]:
        label, wrapped, description = entry.partition("\n")
        if not wrapped:
            label, description = entry[:30], entry[30:]
        name, kind = [*label.split(), ""][:2]
        if choices := re.search(r"\{(.*?)\}", kind):
            name += " " + choices[1].replace(",", "|")
        elif name.startswith("-") and (value := re.match(r"(?:\w+:(?=SIZE|FILE|DURATION))?([\w|,.]+)(?!.*:$)", kind)):
            name += " " + value[1]
        remarks = re.findall(r"REQUIRED|Needs: \S+", label) + [f"[{each}]" for each in re.findall(r"=(\S+)", label)]
        remarks = [remark if remark[0] == "[" else f"({remark.lower()})" for remark in remarks]
        entries.append((name, " ".join(description.split() + remarks)))
    return [entry for entry in entries if entry[0] != "-h,--help"]


def parts_of_help(*command: str) -> tuple[str, list[tuple[str, str]], list[str]]:
    """A command's summary, its arguments and options, and the paragraphs that follow them."""
    head, *paragraphs = (paragraph.strip("\n") for paragraph in re.split(r"\n\n+", help_of(*command).strip()))
    lists = [text for text in paragraphs if re.match(r"(Positionals|Subcommands):|[\w ]+:\n  -", text)]
    entries = [entry for text in lists for entry in entries_of(text)]
    return head.splitlines()[0], entries, [text for text in paragraphs if text not in lists]


def bullets(entries: Iterable[tuple[str, str]]) -> str:
    return "\n".join(f"- `{name}`: {description}".removesuffix(": ") for name, description in entries)


def commands() -> str:
    shared = [entry for entry in parts_of_help("why")[1] if entry[0].split()[0] in SHARED_OPTIONS]
    blocks = ["## Shared options", bullets(shared), "`holdup COMMAND --help` also gives examples."]
    for command, _ in parts_of_help()[1]:
        if command.startswith("-"):
            continue
        summary, entries, notes = parts_of_help(command)
        common = ", ".join(f"`{name.split()[0]}`" for name, text in entries if (name, text) in shared)
        own = [entry for entry in entries if entry not in shared and "holdup peer --help" not in entry[1]]
        blocks += [f"## holdup {command}", f"{summary}." + (f" It takes {common}." if common else "")]
        if command != "peer":
            blocks.append(bullets(own))
        if command == "peer" or "holdup peer --help" in help_of(command):
            blocks.append("It takes a peer's [settings](settings.md).")
        blocks += [f"```\n{note}\n```" if "\n  " in note else note for note in notes if not note.startswith("Example")]
    return "\n\n".join(filter(None, blocks))


def settings() -> str:
    return bullets(parts_of_help("peer")[1])


def calls() -> str:
    """Each comment in holdup.h, under the calls that it describes. The introduction covers the _at forms."""
    header = (ROOT / "include/holdup/holdup.h").read_text()
    comment_or_call = r"^/\*((?:(?!\*/).)*)\*/\n(?:enum [^;]*;\n)?|^HOLDUP_API [^(]*?holdup_(\w+)\((.*?)\);\n|^\n"
    groups: list[tuple[list[str], str]] = []
    for comment, name, parameters in re.findall(comment_or_call, header, re.DOTALL | re.MULTILINE):
        if not name:
            groups.append(([], " ".join(re.sub(r"\n \*", " ", comment).split())))
        elif not name.endswith("_at"):
            names = re.findall(r"(\w+)(?:,|$)", parameters.removeprefix("void"))
            groups[-1][0].append(f"`holdup_{name}({', '.join(names)})`")
    return "\n".join(f"- {', '.join(names)}: {text}".removesuffix(": ") for names, text in groups if names)


def routes() -> str:
    api = json.loads((ROOT / "web/openapi.json").read_text())
    entries = []
    for path, methods in api["paths"].items():
        for method, route in methods.items():
            named = [
                api["components"]["parameters"][each["$ref"].split("/")[-1]] if "$ref" in each else each
                for each in route.get("parameters", [])
            ]
            query = "&".join(f"{each['name']}=" for each in named if each["in"] == "query")
            entries.append((f"{method.upper()} {path}?{query}".removesuffix("?"), route["summary"]))
    return bullets(entries)


def metrics() -> str:
    """A metric is a name that its help follows: in a call for a gauge, and in braces for a counter."""
    found = {}
    for path in sorted(ROOT.glob("src/**/*.cpp")):
        source = path.read_text()
        if re.search(r"\bgauge\(|\bCounter\b|counters\.push_back", source):
            for opening, name, text in re.findall(r'([({])"([a-z_]+)",\s*"([A-Z1][^"]*\.)",', source):
                found[name if opening == "(" else name.removesuffix("_total") + "_total"] = text
    return bullets(found.items())


GENERATORS = {generator.__name__: generator for generator in (commands, settings, calls, routes, metrics)}


def stale_pages() -> Iterator[tuple[Path, str]]:
    for page in sorted(ROOT.glob("docs/reference/*.md")):
        text = GENERATED.sub(lambda match: f"{match[1]} -->\n\n{GENERATORS[match[1]]()}\n\n", page.read_text())
        if text != page.read_text():
            yield page, text


def write() -> Iterable[str]:
    for page, text in stale_pages():
        page.write_text(text)
    return over_budget()


def current() -> Iterator[str]:
    for page, text in stale_pages():
        yield from difflib.unified_diff(page.read_text().splitlines(), text.splitlines(), n=0, lineterm="")
        yield f"{page.relative_to(ROOT)} is out of date: build holdup, and run scripts/manual.py write"


def over_budget() -> Iterator[str]:
    for pattern, budget in BUDGETS.items():
        words = sum(len(page.read_text().split()) for page in ROOT.glob(pattern))
        print(f"{pattern}: {words:,} of {budget:,} words")
        if words > budget:
            yield f"{pattern} is {words - budget:,} words over its budget: shorten it, or move details beside the code"


def prose_of(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors_of(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose_of(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def git(*arguments: str) -> list[str]:
    result = subprocess.run(["git", *arguments], cwd=ROOT, stdout=subprocess.PIPE, text=True)
    if result.returncode != 1:  # which is git grep's status for no match
        result.check_returncode()
    return result.stdout.splitlines()


def broken_links() -> Iterator[str]:
    for name in git("ls-files", "*.md"):
        page = ROOT / name
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose_of(page))):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors_of(target)):
                yield f"{name}: the link to {link} leads nowhere"
    # Comments and messages name pages from the root. The journal tells of pages as they were.
    for line in git("grep", "-InoE", r"[A-Za-z0-9_./-]+/[A-Za-z0-9_.-]+\.md\b", "--", ":!*.md", ":!journal"):
        path = line.split(":")[2]
        if not path.startswith(("/", ".")) and not (ROOT / path).exists():
            yield f"{line} does not exist"


def check() -> Iterable[str]:
    return [*over_budget(), *broken_links()]


def main() -> int:
    actions: dict[str, Callable[[], Iterable[str]]] = {"check": check, "write": write, "current": current}
    if len(sys.argv) != 2 or sys.argv[1] not in actions:
        print(__doc__, file=sys.stderr)
        return 2
    problems = list(actions[sys.argv[1]]())
    for problem in problems:
        print(problem, file=sys.stderr)
    return int(bool(problems))


if __name__ == "__main__":
    sys.exit(main())
