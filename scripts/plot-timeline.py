#!/usr/bin/env python3
"""Draws the CSV of `tidewater bench --timeline` as SVG: plot-timeline.py FILE [SECOND:LABEL ...] > plot.svg"""

import csv
import html
import sys

PLOTS = {
    "commits": "Commits acknowledged each second",
    "commit_p99_ms": "Commit time, p99 of each second (ms)",
    "staleness_p99_ms": "Staleness, p99 of each second (ms)",
    "dashboard_p99_ms": "Dashboard wait, p99 of each second (ms)",
}
LEFT, WIDTH, HEIGHT, GAP = 60, 800, 110, 45


def text(x, y, words, anchor="start"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{html.escape(words)}</text>'


def plot(title, values, top):
    peak = max(values) or 1
    points = " ".join(f"{across(i):.1f},{top + HEIGHT * (1 - value / peak):.1f}" for i, value in enumerate(values))
    yield text(LEFT, top - 8, title)
    yield text(LEFT - 6, top + 10, f"{peak:,.0f}", "end")
    yield text(LEFT - 6, top + HEIGHT, "0", "end")
    yield f'<rect x="{LEFT}" y="{top}" width="{WIDTH}" height="{HEIGHT}" fill="none" stroke="#ccc"/>'
    yield f'<polyline points="{points}" fill="none" stroke="#0b7a99" stroke-width="1.5"/>'


def across(second):
    return LEFT + WIDTH * second / max(1, len(seconds) - 1)


with open(sys.argv[1], newline="") as file:
    seconds = list(csv.DictReader(file))
bottom = len(PLOTS) * (HEIGHT + GAP)
size = f"0 0 {LEFT + WIDTH + 20} {bottom + 25}"
print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="{size}" font-family="sans-serif" font-size="12">')
print('<rect width="100%" height="100%" fill="white"/>')
for index, (column, title) in enumerate(PLOTS.items()):
    print(*plot(title, [float(row[column]) for row in seconds], GAP + index * (HEIGHT + GAP)), sep="\n")
for second in range(0, len(seconds), 30):
    print(text(across(second), bottom + 16, f"{second} s", "middle"))
for mark in sys.argv[2:]:
    second, label = mark.split(":", 1)
    print(f'<path d="M{across(float(second)):.0f} 18V{bottom}" stroke="#b3261e" stroke-dasharray="3"/>')
    print(text(across(float(second)), 14, label, "middle"))
print("</svg>")
