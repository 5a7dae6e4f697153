"""Draws kept reports of `kvtarn bench replay`. Run it through tools/plot."""

import argparse
import json
import math
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.lines import Line2D
from matplotlib.ticker import FormatStrFormatter

DOCS = Path(__file__).resolve().parents[2] / "docs"
COLOURS = {"kvtarn": "#0072b2", "mooncake": "#e69f00", "redis": "#d55e00", "sockets": "#777777"}
OTHER_COLOURS = ["#009e73", "#cc79a7", "#56b4e9", "#000000"]

# A title, how to get the figure from a report, the scale, and where to rule a line.
PANELS = [
    ("p99 wait, in floors", lambda r: float(r["wait_floors"]["p99"]), "log", 1),
    ("CPU-seconds per GB", lambda r: r["cpu_s_per_gb"].get("total", math.nan), "linear", 0),
    (
        "Hit rate, points above LRU",
        lambda r: 100 * (r["hit_rate"]["bytes"] - r["hit_rate"]["ideal_lru"]),
        "linear",
        0,
    ),
]


def conditions(report) -> str:
    setup = report["setup"]
    lines = [setup["traffic"].split("_")[0], f"{setup['load_gbit_per_s']:.3g} Gbit/s"]
    lines += [f"{setup['replicas']} replicas"] * (setup["replicas"] > 1)
    lines += [f"{setup['machines']} machines"] * (setup["machines"] > 1)
    return "\n".join(lines)


def draw_points(axes, x, y, **style):
    """An infinite value is an arrowhead at the top edge."""
    if math.isinf(y):
        axes.plot(x, 1, "^", transform=axes.get_xaxis_transform(), clip_on=False, **style)
    else:
        axes.plot(x, y, "o", **style)


def draw_comparison(reports):
    """Every run is a dot, so the worse ones show."""
    groups = list(dict.fromkeys(map(conditions, reports)))
    stores = list(dict.fromkeys(report["setup"]["store"] for report in reports))
    others = iter(OTHER_COLOURS * len(stores))
    colours = {store: COLOURS.get(store) or next(others) for store in stores}
    figure, panels = plt.subplots(
        len(PANELS), sharex=True, figsize=(max(7, 1.1 * len(groups)), 7), height_ratios=[2, 1, 1]
    )
    for axes, (title, measure, scale, rule) in zip(panels, PANELS, strict=True):
        axes.set_yscale(scale)
        axes.yaxis.set_major_formatter(FormatStrFormatter("%g"))
        axes.set_title(title, loc="left")
        axes.axhline(rule, color="black", linewidth=0.6)
        for report in reports:
            store = report["setup"]["store"]
            x = groups.index(conditions(report)) + 0.6 * ((stores.index(store) + 0.5) / len(stores) - 0.5)
            draw_points(
                axes,
                x,
                measure(report),
                color=colours[store],
                fillstyle="full" if report["valid"] else "none",
            )
    panels[-1].set_xticks(range(len(groups)), groups)
    panels[-1].set_xlim(-0.5, len(groups) - 0.5)
    key = [Line2D([], [], marker="o", linestyle="", color=colours[store], label=store) for store in stores]
    key.append(Line2D([], [], marker="o", linestyle="", color="black", fillstyle="none", label="not valid"))
    key.append(Line2D([], [], marker="^", linestyle="", color="black", label="infinite"))
    figure.legend(handles=key, loc="outside upper center", ncols=len(key), frameon=False, columnspacing=0.8)
    return figure


def draw_timelines(reports):
    """A panel for each run with a fault or a surge, which is shaded."""
    figure, panels = plt.subplots(len(reports), squeeze=False, figsize=(7, 2.2 * len(reports)))
    for (axes,), report in zip(panels, reports, strict=True):
        if "fault" in report:
            what, _, at = report["fault"]["what"].partition("@")
            axes.axvspan(float(at), float(at) + 10, color="#eeeeee")
        else:
            what, seconds = (
                f"a surge to {report['surge']['offered_gbit_per_s']:.3g} Gbit/s",
                report["setup"]["seconds"],
            )
            axes.axvspan(0.4 * seconds, 0.6 * seconds, color="#eeeeee")
        axes.set_title(f"{report['setup']['store']}, {what}: p99 of each second, in ms", loc="left")
        for row in report["series"]:
            draw_points(
                axes, row["second"] + 0.5, float(row["p99_ms"]), color=COLOURS["kvtarn"], markersize=4
            )
        axes.set_ylim(bottom=0)
    panels[-1][0].set_xlabel("seconds")
    return figure


def main():
    parser = argparse.ArgumentParser(prog="tools/plot", description=__doc__)
    parser.add_argument("results", nargs="*", type=Path, default=sorted(DOCS.glob("results/*.jsonl")))
    parser.add_argument("--into", type=Path, default=DOCS / "plots")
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
    for path in args.results:
        reports = [
            report for report in map(json.loads, path.read_text().splitlines()) if "wait_floors" in report
        ]
        if not reports:
            continue
        timed = all("fault" in report or "surge" in report for report in reports)
        figure = draw_timelines(reports) if timed else draw_comparison(reports)
        figure.savefig(picture := args.into / f"{path.stem}.{args.format}", metadata={"Date": None})
        print(picture)


if __name__ == "__main__":
    main()
