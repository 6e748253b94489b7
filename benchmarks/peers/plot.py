#!/usr/bin/env python3
"""Draws docs/images/peers.svg from results.csv, whose latencies end at the receipt of the output."""

import csv
from math import log10
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
COLORS = ["#0072b2", "#009e73", "#e69f00", "#d55e00", "#cc79a7"]
LEFT, RIGHT, TOP, BOTTOM, SATURATION_Y = 80, 560, 50, 330, 24


def scale_rate(rate):
    return round(LEFT + (RIGHT - LEFT) * log10(rate / 500) / log10(2000))


def scale_latency(latency_ms):
    return round(BOTTOM - (BOTTOM - TOP) * log10(latency_ms / 10) / log10(5000))


def draw_text(x, y, text, anchor="middle", color="#222"):
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_axes():
    for rate in (1_000, 10_000, 100_000, 1_000_000):
        yield f'<path d="M{scale_rate(rate)} {SATURATION_Y - 10}V{BOTTOM}" stroke="#ddd"/>'
        yield draw_text(scale_rate(rate), BOTTOM + 16, f"{rate:,}")
    for latency_ms in (10, 100, 1_000, 10_000):
        y = scale_latency(latency_ms)
        yield f'<path d="M{LEFT} {y}H{RIGHT}" stroke="{"#666" if latency_ms == 100 else "#ddd"}"/>'
        yield draw_text(LEFT - 6, y + 4, f"{latency_ms:,} ms", "end")
    yield draw_text(LEFT - 6, SATURATION_Y + 4, "saturation", "end")
    yield draw_text((LEFT + RIGHT) // 2, BOTTOM + 38, "p99 output latency against events/s")


def draw_system(rows, color):
    points = []
    for row in rows:
        x = scale_rate(int(row["events_per_second"]))
        if row["offered_rate"] == "max":
            yield f'<rect x="{x - 4}" y="{SATURATION_Y - 4}" width="8" height="8" fill="{color}"/>'
        else:
            y = scale_latency(float(row["p99_ms"]))
            points.append(f"{x},{y}")
            yield f'<circle cx="{x}" cy="{y}" r="4" fill="{color}"/>'
    yield f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}"/>'


def draw_plot(rows):
    yield '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 780 380" font-family="sans-serif" font-size="12">'
    yield '<rect width="780" height="380" fill="#fff"/>'
    yield from draw_axes()
    for index, system in enumerate(dict.fromkeys(row["system"] for row in rows)):
        yield from draw_system([row for row in rows if row["system"] == system], COLORS[index])
        yield draw_text(RIGHT + 16, TOP + 20 * index, system, "start", COLORS[index])
    yield "</svg>\n"


with open(DIRECTORY / "results.csv", newline="") as results_file:
    svg = "\n".join(draw_plot(list(csv.DictReader(results_file))))
(DIRECTORY.parents[1] / "docs" / "images" / "peers.svg").write_text(svg)
