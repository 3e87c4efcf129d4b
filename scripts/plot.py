#!/usr/bin/python3
"""Draws docs/images/NAME.svg from each docs/data/NAME.csv. It needs `scripts/install-packages docs`."""

import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib
from matplotlib.figure import Figure

Row = dict[str, str]

DOCS_DIRECTORY = Path(__file__).resolve().parents[1] / "docs"


def group_rows(rows: list[Row], column: str) -> dict[str, list[Row]]:
    groups = defaultdict(list)
    for row in rows:
        groups[row[column]].append(row)
    return groups


def draw_scaling(rows: list[Row]) -> Figure:
    """Draws one panel for each `measure`. A row is one run; the second column is the x axis."""
    x_column = list(rows[0])[1]
    measures = group_rows(rows, "measure")
    figure = Figure(figsize=(3.6 * len(measures), 3.2), layout="constrained")
    for index, (measure, measure_rows) in enumerate(measures.items()):
        runs = group_rows(measure_rows, x_column)
        counts = [int(count) for count in runs]
        values = [[float(run["value"]) for run in count_runs] for count_runs in runs.values()]
        medians = [median(samples) for samples in values]
        axes = figure.add_subplot(1, len(measures), index + 1)
        axes.plot(counts, [medians[0] * count / counts[0] for count in counts], "k:", label="Linear")
        axes.plot(counts, medians, "o-", markersize=4, label="Median and range")
        axes.vlines(counts, [min(samples) for samples in values], [max(samples) for samples in values])
        axes.set(title=measure, xlabel=x_column, ylabel=measure_rows[0]["unit"], xticks=counts, ylim=0)
    figure.axes[0].legend()
    return figure


def draw_bursts(rows: list[Row]) -> Figure:
    """Draws one panel for each column after `Burst`. A row is one burst."""
    columns = list(rows[0])[1:]
    figure = Figure(figsize=(3.6 * len(columns), 3.2), layout="constrained")
    for index, column in enumerate(columns):
        axes = figure.add_subplot(1, len(columns), index + 1)
        axes.bar([int(row["Burst"]) for row in rows], [float(row[column]) for row in rows])
        axes.set(title=column, xlabel="Burst", yscale="log" if "p99" in column else "linear")
    return figure


def main() -> None:
    # The salt and the omitted date make the output reproducible.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ridge"})
    for path in (DOCS_DIRECTORY / "data").glob("*.csv"):
        rows = list(csv.DictReader(path.read_text().splitlines()))
        figure = draw_bursts(rows) if "Burst" in rows[0] else draw_scaling(rows)
        figure.savefig(DOCS_DIRECTORY / "images" / f"{path.stem}.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
