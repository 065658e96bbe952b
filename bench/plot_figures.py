#!/usr/bin/env python3
"""Draws the README's plot, docs/images/figures.svg, from the measurements in docs/figures.csv.

Each figure of that file becomes one panel, with one bar per row. `goal_ratio` is relative to the figure's first row.
"""

import argparse
import csv
import itertools
from pathlib import Path
from xml.sax.saxutils import escape

DOCS_DIRECTORY = Path(__file__).resolve().parent.parent / "docs"
COLUMN_COUNT = 2
PANEL_WIDTH = 420
MARGIN = 16
LABEL_WIDTH = 44
MAX_BAR_WIDTH = 280
BAR_HEIGHT = 20
ROW_HEIGHT = 26
HEADING_HEIGHT = 42
GOAL_LABEL_HEIGHT = 30
CAPTION = "Bars are medians of three runs, and black lines span the runs."

Row = dict[str, str]


def draw_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}"{attributes}>{escape(text)}</text>'


def format_value(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def draw_panel(rows: list[Row], left: int, top: int) -> list[str]:
    goals = [float(row["goal_ratio"]) * float(rows[0]["median"]) for row in rows if row["goal_ratio"]]
    scale = MAX_BAR_WIDTH / max(goals + [float(row["maximum"]) for row in rows])
    bar_left, bar_top = left + LABEL_WIDTH, top + HEADING_HEIGHT
    subtitle = ", ".join(filter(None, [rows[0]["unit"], f"{rows[0]['better']} is better"]))
    elements = [
        draw_text(left, top + 14, rows[0]["figure"], ' font-weight="bold"'),
        draw_text(left, top + 32, subtitle, ' fill="#57606a"'),
    ]
    for index, row in enumerate(rows):
        y = bar_top + index * ROW_HEIGHT
        median, minimum, maximum = (float(row[name]) * scale for name in ("median", "minimum", "maximum"))
        color, text_color = ("#0969da", "white") if row is rows[-1] else ("#c4ccd4", "black")
        elements += [
            draw_text(left, y + 15, row["version"]),
            f'<rect x="{bar_left}" y="{y}" width="{median:.1f}" height="{BAR_HEIGHT}" fill="{color}"/>',
            f'<path d="M{bar_left + minimum:.1f} {y + BAR_HEIGHT // 2}H{bar_left + maximum:.1f}" stroke="black"'
            ' stroke-width="2"/>',
            draw_text(bar_left + 6, y + 15, format_value(float(row["median"])), f' fill="{text_color}"'),
        ]
    bottom = bar_top + len(rows) * ROW_HEIGHT
    for goal in goals:
        x = bar_left + goal * scale
        elements += [
            f'<path d="M{x:.1f} {bottom - ROW_HEIGHT - 3}V{bottom}" stroke="#cf222e" stroke-width="2"/>',
            draw_text(x, bottom + 14, f"goal {format_value(goal)}", ' fill="#cf222e" text-anchor="middle"'),
        ]
    return elements


def draw_plot(rows: list[Row]) -> str:
    panels = [list(group) for _, group in itertools.groupby(rows, lambda row: row["figure"])]
    panel_height = HEADING_HEIGHT + max(map(len, panels)) * ROW_HEIGHT + GOAL_LABEL_HEIGHT
    width = COLUMN_COUNT * PANEL_WIDTH
    height = 2 * MARGIN + -(-len(panels) // COLUMN_COUNT) * panel_height + 12
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" viewBox="0 0 {width} {height}"'
        ' font-family="sans-serif" font-size="13">',
        f'<rect width="{width}" height="{height}" fill="white"/>',
    ]
    for index, panel in enumerate(panels):
        row_index, column_index = divmod(index, COLUMN_COUNT)
        elements += draw_panel(panel, MARGIN + column_index * PANEL_WIDTH, MARGIN + row_index * panel_height)
    return "\n".join([*elements, draw_text(MARGIN, height - MARGIN, CAPTION, ' fill="#57606a"'), "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, default=DOCS_DIRECTORY / "images/figures.svg")
    output_path = parser.parse_args().output
    with (DOCS_DIRECTORY / "figures.csv").open(encoding="utf-8", newline="") as file:
        output_path.write_text(draw_plot(list(csv.DictReader(file))), encoding="utf-8")


if __name__ == "__main__":
    main()
