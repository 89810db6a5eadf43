"""Draws an SVG chart from two reports of `tiermem-bench wave --json`.

Usage: python3 plot_wave.py ON.json OFF.json > wave.svg
"""

import json
import math
import sys
from pathlib import Path

WIDTH, PANEL_HEIGHT, LEFT, RIGHT = 760, 190, 55, 740
START_S = -30
COLORS = ("#0969da", "#cf222e")


def format_text(x, y, text, anchor="start", color="#24292f"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_panel(top, title, series, ticks, scale, end_s):
    """Yields the elements of one panel. Each series is (label, color, dash pattern, points)."""

    def convert_x(time_s):
        return LEFT + (time_s - START_S) / (end_s - START_S) * (RIGHT - LEFT)

    def convert_y(value):
        low, high = scale(ticks[0]), scale(ticks[-1])
        return top + PANEL_HEIGHT * (1 - (scale(max(value, ticks[0])) - low) / (high - low))

    yield format_text(LEFT, top - 10, title)
    for tick in ticks:
        yield f'<path d="M{LEFT} {convert_y(tick):.0f}H{RIGHT}" stroke="#d0d7de"/>'
        yield format_text(LEFT - 6, convert_y(tick) + 4, tick, "end")
    for time_s in range(START_S, int(end_s) + 1, 15):
        yield format_text(convert_x(time_s), top + PANEL_HEIGHT + 16, f"{time_s} s", "middle")
    yield f'<path d="M{convert_x(0):.0f} {top}v{PANEL_HEIGHT}" stroke="#57606a"/>'
    for index, (label, color, dashes, points) in enumerate(series):
        path = " ".join(f"{convert_x(x):.0f},{convert_y(y):.0f}" for x, y in points)
        style = f'fill="none" stroke="{color}" stroke-width="2" stroke-dasharray="{dashes}"'
        yield f'<polyline points="{path}" {style}/>'
        yield format_text(RIGHT - 105 * (len(series) - 1 - index), top - 10, label, "end", color)


def main():
    timelines = [json.loads(Path(path).read_text())["timeline"] for path in sys.argv[1:3]]
    timelines = [[point for point in points if point["time_s"] >= START_S] for points in timelines]
    end_s = max(points[-1]["time_s"] for points in timelines)
    latencies, sizes = [], []
    for name, color, points in zip(("on", "off"), COLORS, timelines, strict=True):
        p99s = [(point["time_s"], point["recall_p99_ms"]) for point in points]
        latencies.append((f"scheduler {name}", color, "none", p99s))
        for tier, key, dashes in (("— NVMe", "segment", "none"), ("- - archive", "pack", "5 4")):
            gigabytes = [(point["time_s"], point[f"{key}_bytes"] / 1e9) for point in points]
            sizes.append((f"{tier}, {name}", color, dashes, gigabytes))
    max_gigabytes = max(value for *_, points in sizes for _, value in points)
    size_ticks = range(0, math.ceil(max_gigabytes / 10) * 10 + 1, 10)
    latency_title = "Recall p99 in 2 s windows, ms; the wave starts at 0 s"
    height = 2 * PANEL_HEIGHT + 120
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}"')
    print('font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="#fff"/>')
    print(*draw_panel(30, latency_title, latencies, (1, 10, 100, 1000), math.log, end_s), sep="\n")
    print(*draw_panel(PANEL_HEIGHT + 90, "Stored GB", sizes, size_ticks, float, end_s), sep="\n")
    print("</svg>")


if __name__ == "__main__":
    main()
