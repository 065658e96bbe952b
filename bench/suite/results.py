"""The stored figures of each row, and their text and Markdown forms."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

CPU_US = "us CPU"  # Figures of this unit are also shown in R, and their targets are in R.
PER_CORE = "/s per core"
PEERS = ("minio", "seaweedfs", "ceph")
MIN_PEER_RATIO = 5


@dataclass
class Figure:
    name: str
    value: float
    unit: str = ""
    maximum: float | None = None
    minimum: float | None = None
    detail: str = ""


@dataclass
class RowResult:
    figures: list[Figure] = field(default_factory=list)
    roofline_us: dict[str, float] = field(default_factory=dict)  # By congestion control.
    duration_s: float = 0
    error: str = ""

    def get_value(self, name: str) -> float:
        """Returns 0 for a figure that was not measured."""
        return next((figure.value for figure in self.figures if figure.name == name), 0)


Results = dict[str, RowResult]


def load_results(path: Path) -> Results:
    rows = json.loads(path.read_text()) if path.exists() else {}
    return {
        name: RowResult(**row | {"figures": [Figure(**figure) for figure in row["figures"]]})
        for name, row in rows.items()
    }


def store_results(path: Path, results: Results) -> None:
    path.write_text(json.dumps({name: asdict(row) for name, row in results.items()}, indent=1) + "\n")


def format_number(value: float) -> str:
    return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"


def format_quantity(value: float, unit: str) -> str:
    return format_number(value) + ("" if unit in ("", "x", "%") or unit.startswith("/") else " ") + unit


def format_value(figure: Figure, row: RowResult) -> str:
    text = format_quantity(figure.value, figure.unit)
    if figure.unit == CPU_US and row.roofline_us:
        text += f" = {figure.value / row.roofline_us['default']:.2f} R"
        if "cubic" in row.roofline_us:
            text += f" = {figure.value / row.roofline_us['cubic']:.2f} Rc"
    return f"{text} ({figure.detail})" if figure.detail else text


def format_target(figure: Figure, row: RowResult) -> str:
    value, unit = figure.value, figure.unit
    if unit == CPU_US:
        if not row.roofline_us:
            return ""
        value, unit = value / row.roofline_us["default"], "R"
    if figure.maximum is not None:
        return f"≤ {format_quantity(figure.maximum, unit)}: {'met' if value <= figure.maximum else 'missed'}"
    if figure.minimum is not None:
        return f"≥ {format_quantity(figure.minimum, unit)}: {'met' if value >= figure.minimum else 'missed'}"
    return ""


def compare_with_peers(figure: Figure, results: Results) -> Figure:
    """Returns a rate per core as a multiple of the best peer's, or unchanged if no peer has that figure."""
    peer_rate, peer = max((results.get(peer, RowResult()).get_value(figure.name), peer) for peer in PEERS)
    if not peer_rate:
        return figure
    detail = f"{format_quantity(figure.value, figure.unit)}, {figure.detail}; {peer} {peer_rate:,.0f}{figure.unit}"
    return Figure(f"{figure.name} against the best peer", figure.value / peer_rate, "x", None, MIN_PEER_RATIO, detail)


def list_cells(name: str, results: Results) -> list[tuple[str, str, str]]:
    """Returns the name, value and target of each figure of the row `name`."""
    row = results[name]
    if row.error:
        return [("FAILED", " ".join(row.error.split())[:250], "")]
    figures = row.figures if name in PEERS else [compare_with_peers(figure, results) for figure in row.figures]
    return [(figure.name, format_value(figure, row), format_target(figure, row)) for figure in figures]


def format_summary(names: list[str], results: Results) -> str:
    lines = []
    for name in names:
        rooflines = "/".join(f"{cost_us:.0f}" for cost_us in results[name].roofline_us.values())
        lines.append(f"{name} ({results[name].duration_s:.0f} s, R/Rc {rooflines or '-'} us)")
        for figure, value, target in list_cells(name, results):
            lines.append(f" {figure}: {value}" + (f" [{target}]" if target else ""))
    return "\n".join(lines)


def format_headlines(names: list[str], results: Results) -> str:
    """Returns each row's first figure as a line for scripts. A failed row has none."""
    return "\n".join(
        f"result {name} {figure.value:.2f} {figure.unit}" for name in names for figure in results[name].figures[:1]
    )


def format_markdown(names: list[str], results: Results) -> str:
    lines = ["| Row | Figure | Measured | Target |", "| --- | --- | --- | --- |"]
    for name in names:
        for index, cells in enumerate(list_cells(name, results)):
            lines.append(f"| {'' if index else f'`{name}`'} | {' | '.join(cells)} |")
    return "\n".join(lines)
