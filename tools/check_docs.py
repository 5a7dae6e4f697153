"""Fails if the manual is too long, or if one of its relative links or anchors leads nowhere."""

import argparse
import functools
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

TREE = Path(__file__).resolve().parents[1]
MOST_WORDS = {"README.md": 1_200, "docs": 40_000}
LINKS_CHECKED_IN = ("README.md", "CHANGELOG.md", "CONTRIBUTING.md", "SECURITY.md", "docs", "deploy")


def pages(name: str) -> list[Path]:
    path = TREE / name
    return sorted(path.rglob("*.md")) if path.is_dir() else [path]


@functools.cache
def blocks(page: Path) -> list[Token]:
    return MarkdownIt("commonmark").enable("table").parse(page.read_text())


@functools.cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them from headings. It numbers the repeats of one."""
    seen: Counter[str] = Counter()
    found = set()
    for opening, heading in zip(blocks(page), blocks(page)[1:], strict=False):
        if opening.type == "heading_open":
            text = "".join(t.content for t in heading.children or [] if t.type in ("text", "code_inline"))
            slug = re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")
            found.add(f"{slug}-{seen[slug]}" if seen[slug] else slug)
            seen[slug] += 1
    return found


def leads_somewhere(page: Path, link: str) -> bool:
    url = urlsplit(link)
    if url.scheme or url.netloc:
        return True
    target = (page.parent / unquote(url.path)).resolve() if url.path else page
    if not target.is_relative_to(TREE) or not target.exists():
        return False
    return not url.fragment or target.suffix != ".md" or unquote(url.fragment) in anchors(target)


def dead_links(page: Path) -> Iterator[str]:
    for block in blocks(page):
        for token in block.children or []:
            link = token.attrGet("href") or token.attrGet("src")
            if link and not leads_somewhere(page, str(link)):
                line = block.map[0] + 1 if block.map else 1
                yield f"{page.relative_to(TREE)}:{line}: {link} leads nowhere"


def excess_words() -> Iterator[str]:
    for name, most in MOST_WORDS.items():
        words = sum(len(page.read_text().split()) for page in pages(name))
        if words > most:
            yield f"{name} has {words:,} words, and may have {most:,}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--journal", action="store_true", help="check the links in journal/ too")
    names = (*LINKS_CHECKED_IN, "journal") if parser.parse_args().journal else LINKS_CHECKED_IN
    problems = [problem for name in names for page in pages(name) for problem in dead_links(page)]
    problems += excess_words()
    for problem in problems:
        print(problem, file=sys.stderr)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
