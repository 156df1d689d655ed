#!/usr/bin/env python3
"""Draws the plots in the Scale section of docs/performance.md, as SVG."""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

HUB_COUNT_PANELS = {
    "cpu_us_per_message": "Hub CPU per message (µs)",
    "idle_cpu_us_per_second": "CPU of an idle hub (µs/s)",
    "idle_link_count": "Links dialed by an idle hub",
    "bytes_per_rotation": "Broadcast bytes per hub and rotation",
    "revocation_ms_p99": "revocation_ms.p99",
    "recovery_ms_p99": "recovery_ms.p99",
}
SOAK_PANELS = {
    "memory_bytes": ("Memory (MiB)", 2**20),
    "disk_bytes": ("Disk (MiB)", 2**20),
    "file_descriptor_count": ("File descriptors", 1),
}
MINUTE_MICROSECONDS = 60_000_000


def read_json_lines(path: Path) -> Iterator[dict[str, Any]]:
    with path.open() as lines:
        yield from map(json.loads, lines)


def add_panels(figure: Figure, titles: list[str], column_count: int, x_label: str) -> list[Axes]:
    row_count = math.ceil(len(titles) / column_count)
    figure.set_size_inches(9, 2.4 * row_count)
    return [
        figure.add_subplot(row_count, column_count, number, title=title, xlabel=x_label)
        for number, title in enumerate(titles, 1)
    ]


def plot_latencies(axes: Axes, histograms: dict[float, Counter[int]]) -> None:
    """`histograms` count latencies in microseconds, by time."""
    times = sorted(time for time, counts in histograms.items() if counts.total() > 1)
    percentiles = [
        statistics.quantiles(histograms[time].elements(), n=100, method="inclusive")
        for time in times
    ]
    for percent in (50, 99):
        axes.plot(times, [row[percent - 1] / 1000 for row in percentiles], label=f"p{percent}")
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter("{x:g}")
    axes.minorticks_off()
    axes.legend()


def plot_hub_counts(figure: Figure, paths: list[Path]) -> None:
    """Each file holds lines from measure.py, and is one series."""
    panels = add_panels(figure, list(HUB_COUNT_PANELS.values()), 3, "hubs")
    for field, axes in zip(HUB_COUNT_PANELS, panels, strict=True):
        for path in paths:
            points = sorted((row["hub_count"], row[field]) for row in read_json_lines(path))
            axes.plot(*zip(*points, strict=True), marker="o", label=path.stem)
        axes.set(xscale="log", ylim=(0, axes.get_ylim()[1] * 1.1))
        axes.set_xticks([40, 200, 1000], ["40", "200", "1,000"])
        axes.minorticks_off()
    panels[0].legend()


def plot_soak(figure: Figure, paths: list[Path]) -> None:
    """Reads the history of a run on one machine. Each point covers one minute."""
    samples: dict[str, dict[int, list[dict[str, int]]]] = defaultdict(lambda: defaultdict(list))
    scheduled_times, delivery_times = {}, {}
    for record in read_json_lines(paths[0]):
        if sample := record.get("resources"):
            samples[sample["kind"]][sample["time"] // MINUTE_MICROSECONDS].append(sample)
        elif submission := record.get("submission"):
            scheduled_times[submission["message"]] = submission["scheduled"]
        elif (outcome := record.get("outcome")) and "failure" not in outcome:
            delivery_times[outcome["message"]] = outcome["time"]
    latencies: dict[float, Counter[int]] = defaultdict(Counter)
    for message, delivered in delivery_times.items():
        scheduled = scheduled_times[message]
        latencies[scheduled // MINUTE_MICROSECONDS][delivered - scheduled] += 1

    titles = [title for title, _ in SOAK_PANELS.values()] + ["Latency of delivered messages (ms)"]
    *panels, latency_axes = add_panels(figure, titles, 2, "minute")
    for (field, (_, unit)), axes in zip(SOAK_PANELS.items(), panels, strict=True):
        for kind in ("hub", "node"):
            minutes = samples[kind]
            means = [statistics.mean(row[field] for row in rows) for rows in minutes.values()]
            axes.plot(list(minutes), [mean / unit for mean in means], label=f"all {kind}s")
        axes.set_ylim(0, axes.get_ylim()[1] * 1.1)
    panels[0].legend()
    plot_latencies(latency_axes, latencies)


def plot_timeline(figure: Figure, paths: list[Path]) -> None:
    """Reads the summaries of a run on several hosts."""
    deliveries: Counter[float] = Counter()
    latencies: dict[float, Counter[int]] = defaultdict(Counter)
    for path in paths:
        for traffic in json.loads(path.read_text())["traffic"].values():
            for time, count in traffic["delivery_timeline"].items():
                deliveries[int(time) / 1e6] += count
            for time, histogram in traffic["latency_timeline"].items():
                for latency, count in histogram["counts"].items():
                    latencies[int(time) / 1e6][int(latency)] += count
    titles = ["Messages delivered per second", "Latency of delivered messages (ms)"]
    rate_axes, latency_axes = add_panels(figure, titles, 2, "second")
    times = sorted(deliveries)
    rate_axes.plot(times, [deliveries[time] / (times[1] - times[0]) for time in times])
    plot_latencies(latency_axes, latencies)


def main() -> None:
    plots = {"hub-count": plot_hub_counts, "soak": plot_soak, "timeline": plot_timeline}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("input_files", type=Path, nargs="+")
    arguments = parser.parse_args()
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 8}):
        figure = Figure(layout="constrained")
        plots[arguments.plot](figure, arguments.input_files)
        figure.savefig(arguments.output_file, metadata={"Date": None})


if __name__ == "__main__":
    main()
