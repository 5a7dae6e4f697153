"""Draws the results that are kept in journal/results/fleet. Run it through tools/plot."""

import argparse
import csv
import json
import math
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.ticker import FormatStrFormatter, NullFormatter

JOURNAL = Path(__file__).resolve().parents[2] / "journal"
RESULTS = JOURNAL / "results/fleet"
BLUE, SKY, ORANGE, RED, GREY = "#0072b2", "#56b4e9", "#e69f00", "#d55e00", "#777777"


def reports(name: str) -> list[dict]:
    return [json.loads(line) for line in (RESULTS / name).read_text().splitlines()]


def dot(axes, x: float, y: float, **style) -> None:
    """An infinite value is an arrowhead at the top edge."""
    if math.isinf(y):
        axes.plot(x, 1, "^", transform=axes.get_xaxis_transform(), clip_on=False, **style)
    else:
        axes.plot(x, y, "o", **style)


def legend(figure, colours: dict[str, str]) -> None:
    key = [plt.Line2D([], [], marker="o", linestyle="", color=c, label=name) for name, c in colours.items()]
    figure.legend(handles=key, loc="outside upper center", ncols=len(key), frameon=False, columnspacing=0.8)


def traffic():
    """Every run is a dot, so the worse ones show."""
    series = {
        "default, 32 cores": (reports("default.jsonl"), "", BLUE),
        "default, 8 cores": (reports("cases.jsonl"), "", GREY),
        "one replica, 8 cores": (reports("cases.jsonl"), "/1", SKY),
    }
    kinds = sorted({run["setup"]["traffic"] for run in reports("cases.jsonl")})
    figure, panels = plt.subplots(3, sharex=True, sharey=True, figsize=(7, 6))
    for axes, load in zip(panels, (30, 50, 70), strict=True):
        axes.set_title(f"{load}% load: p99 over the link limit", loc="left")
        axes.set_yscale("log", base=2)
        axes.yaxis.set_major_formatter(FormatStrFormatter("%g"))
        axes.yaxis.set_minor_formatter(NullFormatter())
        axes.axhline(1.25, color="black", linewidth=0.6)
        for i, (runs, suffix, colour) in enumerate(series.values()):
            for run in (run for run in runs if run["case"] == f"load-{load}{suffix}"):
                x = kinds.index(run["setup"]["traffic"]) + 0.15 * (i - 1)
                dot(axes, x, float(run["p99_over_link_limit"]), color=colour, markersize=4)
    panels[-1].set_xticks(range(len(kinds)), [kind.split("_")[-1] for kind in kinds])
    legend(figure, {name: colour for name, (*_, colour) in series.items()})
    return figure


def rivals():
    with (RESULTS / "rivals.csv").open() as table:
        runs = list(csv.DictReader(table))
    stores = {"kvtarn": BLUE, "kvtarn-1": SKY, "mooncake-local": ORANGE, "redis": RED}
    figures = {"p99_ms": ("p99 wait, s", 1e-3), "hit_rate": ("Hit rate, %", 100)}
    figure, panels = plt.subplots(1, 2, figsize=(7, 3.2))
    for axes, (column, (title, factor)) in zip(panels, figures.items(), strict=True):
        axes.set_title(title, loc="left")
        axes.set_xlabel("load, % of the links")
        for i, (store, colour) in enumerate(stores.items()):
            for run in (run for run in runs if run["store"] == store):
                x = float(run["load"].rstrip("%")) + i - 1.5
                dot(axes, x, float(run[column]) * factor, color=colour, markersize=4)
        axes.set_ylim(bottom=0)
    legend(figure, stores)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(prog="tools/plot", description=__doc__)
    parser.add_argument("--into", type=Path, default=JOURNAL / "plots")
    parser.add_argument("--format", default="svg")
    args = parser.parse_args()
    plt.rcParams.update(
        {
            "figure.constrained_layout.use": True,
            "axes.spines.top": False,
            "axes.spines.right": False,
            "axes.titlesize": "medium",
            "svg.fonttype": "none",
            "svg.hashsalt": "kvtarn",  # With no date, the same results give the same file.
        }
    )
    args.into.mkdir(exist_ok=True)
    for draw in (traffic, rivals):
        draw().savefig(picture := args.into / f"{draw.__name__}.{args.format}", metadata={"Date": None})
        print(picture)


if __name__ == "__main__":
    main()
