"""Prints each link that leads nowhere, and exits with 1 if there is any.

It follows the relative links of all Markdown files, with their anchors. It also follows each whole
path of a page under docs/ or journal/ that a file names in its text, as comments, messages and
alerts do. Only the journal may name a page that is gone, since it describes the past.
"""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from mdit_py_plugins.anchors import anchors_plugin

ROOT = Path(__file__).resolve().parents[1]
# The plugin names the anchors of headings as GitHub does.
MARKDOWN = MarkdownIt("commonmark").enable("table").use(anchors_plugin, max_level=6)
WHOLE_PATH = re.compile(r"(?<![\w-])(?<!\./)(?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?")
# Another project's address may have such a path in it.
ADDRESS = re.compile(r"https?://\S+")


@functools.cache
def anchors(page: Path) -> set[str]:
    return {it.attrs["id"] for it in MARKDOWN.parse(page.read_text()) if it.type == "heading_open"}


def links(markdown: str) -> Iterator[tuple[int, str]]:
    """The target of each link and image, with the first line of its paragraph or row."""
    for block in MARKDOWN.parse(markdown):
        for it in block.children or []:
            if target := it.attrs.get("href") or it.attrs.get("src"):
                yield block.map[0] + 1, target


def whole_paths(text: str) -> Iterator[tuple[int, str]]:
    text = ADDRESS.sub("", text)
    for it in WHOLE_PATH.finditer(text):
        yield text.count("\n", 0, it.start()) + 1, it[0]


def fault(target: str, folder: Path, source: Path, known: set[Path]) -> str | None:
    url = urlsplit(target)
    if url.scheme:
        return None
    path = (folder / unquote(url.path)).resolve() if url.path else source
    if path not in known:
        return "no such file"
    if url.fragment and path.suffix == ".md" and unquote(url.fragment) not in anchors(path):
        return "no such heading"
    return None


def faults() -> Iterator[str]:
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
    files = sorted({ROOT / name for name in names if (ROOT / name).is_file()})
    known = {it for file in files for it in (file, *file.parents)}
    for file in files:
        text = file.read_text(errors="replace")
        found = [(file.parent, links(text))] if file.suffix == ".md" else []
        if not file.is_relative_to(ROOT / "journal"):
            found.append((ROOT, whole_paths(text)))
        for folder, targets in found:
            for line, target in targets:
                if reason := fault(target, folder, file, known):
                    yield f"{file.relative_to(ROOT)}:{line}: {target}: {reason}"


if __name__ == "__main__":
    sys.exit("\n".join(dict.fromkeys(faults())) or None)
