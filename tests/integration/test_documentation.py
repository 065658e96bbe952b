"""The manual's links and its plot."""

import csv
import re
import sys

from support.process import REPOSITORY_ROOT, run_command

DOCS_DIRECTORY = REPOSITORY_ROOT / "docs"
PAGE_PATHS = [REPOSITORY_ROOT / "README.md", REPOSITORY_ROOT / "CHANGELOG.md", *DOCS_DIRECTORY.glob("*.md")]


def read_without_code_blocks(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_lead_to_existing_files_and_headings():
    broken_links = []
    for page_path in PAGE_PATHS:
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_without_code_blocks(page_path)):
            name, _, anchor = link.partition("#")
            path = page_path.parent / name if name else page_path
            if not path.exists() or (anchor and anchor not in list_anchors(path)):
                broken_links.append(f"{page_path.name}: {link}")
    assert broken_links == []


def test_plot_shows_the_figures_of_the_performance_page(tmp_path):
    run_command(sys.executable, REPOSITORY_ROOT / "bench/plot_figures.py", "--output", tmp_path / "figures.svg")
    committed_plot = (DOCS_DIRECTORY / "images/figures.svg").read_text()
    assert committed_plot == (tmp_path / "figures.svg").read_text(), "run bench/plot_figures.py"
    page = (DOCS_DIRECTORY / "performance.md").read_text().replace(",", "")
    for row in csv.DictReader((DOCS_DIRECTORY / "figures.csv").read_text().splitlines()):
        assert f"{row['median']} ({row['minimum']}-{row['maximum']})" in page
