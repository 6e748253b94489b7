# The leader's path

## Problem

On `fleet`, a leader spent 1.5 µs per event on finding and decoding the main row, and 2.5 µs on the record and its delta. The floor of both is 0.3 µs.
It decoded every timer's offsets and every value's name, copied each part of the row twice, and encoded them all again.

## Design

The row's timers and values stay encoded (`InlineSection`), and an edit copies only its own section. A timer is one word with its due time and
its name's [id](row-dictionary.md), so finding the first one or a name parses nothing.
