# The stored form of state

JSON was about a third of a worker's time. A replacement had to keep values [exact](exact-values.md), keep the
rules for changed classes (an unknown property pauses the key, an absent one gets its default, aliases work), and
convert to the same JSON without the application's classes, which the command line does not have.

## Candidates

`experiments/state-codec/run.sh`: µs of CPU for one write plus one read, as the range of three JVMs, and bytes. The
machine was busy, so differences within a range mean nothing. Each JVM also decodes JSON events and encodes JSON
emits, as a node does. Only the `dockslip` rows check exactness. Jackson 3.3.0 (Avro through its module 3.2.4), Kryo
5.7.1, Fory 1.7.8.

| codec | shipment | load | stop | 10 KB manifest | 100 positions | invoice |
| --- | --- | --- | --- | --- | --- | --- |
| json | 1.5–2.8; 300 | 4.8–9.3; 809 | 0.56–0.99; 56 | 55–92; 10,001 | 42–70; 3,535 | 2.3–4.5; 192 |
| json-blackbird | 1.4–2.2; 300 | 3.0–4.0; 809 | 0.36–0.43; 56 | 37–43; 10,001 | 26–35; 3,534 | 2.0–2.9; 192 |
| smile | 1.2–1.4; 253 | 4.2–5.0; 514 | 0.52–0.67; 52 | 42–57; 5,149 | 25–40; 2,624 | 2.1–2.7; 147 |
| smile-blackbird | 1.1–1.9; 253 | 2.7–4.7; 514 | 0.40–0.57; 52 | 29–42; 5,149 | 14–21; 2,624 | 2.0–3.3; 148 |
| smile-positional | 0.85–0.88; 124 | 3.2–3.6; 353 | 0.40–0.45; 20 | 37–40; 4,700 | 24–25; 2,408 | 2.0–2.1; 114 |
| cbor | 0.99–1.2; 242 | 4.1–5.2; 659 | 0.47–0.64; 47 | 46–58; 8,561 | 24–31; 2,814 | 1.9–2.4; 140 |
| cbor-blackbird | 1.1–1.8; 242 | 3.2–5.3; 659 | 0.45–0.65; 47 | 41–58; 8,559 | 15–25; 2,814 | 2.1–3.2; 140 |
| cbor-positional | 0.86–1.3; 112 | 3.7–5.3; 343 | 0.47–0.68; 14 | 41–56; 4,644 | 22–32; 1,903 | 2.2–2.9; 105 |
| avro | 1.8–2.0; 106 | 6.9–8.8; 352 | 0.68–0.84; 13 | 70–84; 4,490 | 32–43; 1,604 | 3.1–4.6; 98 |
| kryo | 1.5–2.3; 230 | 2.5–3.0; 389 | 0.19–0.25; 11 | 27–32; 4,183 | 10–12; 1,692 | 0.89–1.2; 120 |
| kryo-positional | 0.35–0.53; 97 | 2.7–4.4; 389 | 0.19–0.27; 11 | 28–38; 4,183 | 11–15; 1,692 | 0.96–1.4; 120 |
| fory | 0.19–0.20; 302 | 0.87–0.94; 690 | 0.10–0.11; 94 | 7.0–8.2; 4,643 | 1.4–1.6; 1,715 | 0.39–0.41; 179 |
| fory-positional | 0.19–0.35; 163 | 0.64–1.2; 410 | 0.12–0.21; 62 | 6.2–10; 4,539 | 1.2–2.1; 1,648 | 0.41–0.69; 139 |
| dockslip-strict-json | 1.3–2.5; 300 | 3.3–6.0; 809 | 0.35–0.64; 56 | 35–63; 10,002 | 28–49; 3,534 | 2.4–4.1; 192 |
| dockslip-packed | 0.33–0.38; 291 | 1.6–1.7; 565 | 0.11–0.15; 62 | 16–17; 4,782 | 4.6–5.3; 1,734 | 0.95–1.1; 183 |

- **Smile and CBOR** were expected to halve the time. Against `json-blackbird`, the former default, their best runs
  save 20 to 30% on the shipment and at most 10% on the load; only the list of doubles nearly halves.
- **Positional forms, Avro and Kryo** are small because they store no names (Kryo stores none for a record in either
  mode). They cannot be shown or evolved without a schema from elsewhere.
- **Fory** is seven times as fast on the shipment, and showed what is possible. But it drops a removed field silently
  and ignores `@JsonAlias`, so a renamed field comes back null (`ForyEvolution`).

No library paid under the rules, so the stored form is our own, and Jackson still defines its meaning.

## Packed state

A value is a schema with its JSON property names, and then its fields (`PackedValue`, `Kind`). The schema is constant
per type. A read compares it in one step and copies the fields through one composed method handle. If the schema
differs, the value is converted to JSON tokens and Jackson reads those, so there is no second set of rules for changed
classes. Types without a layout, and values that `TypeAnalysis` cannot vouch for, are embedded JSON.

- **Numbers have a fixed width.** Varints would save the shipment about 6 bytes, but a 64-bit checksum changes its
  length at every other event, and would shift the bytes that a delta compares.
- **Names take five bits per letter.** That came after the table, and changes only the constant schema: the six shapes
  now have 242, 513, 51, 4,765, 1,729 and 173 bytes.
- **It is more exact than JSON.** A `Long` or `BigDecimal` in an `Object` keeps its class, where JSON has to refuse it,
  and a `TreeMap` declared as `Map` stays sorted. Embedded JSON, or a read with a changed class, keeps only its order.
- **Clients convert it.** JSON can be several times larger, which would break the bounds on a node's responses.
  `codec().encode` still returns JSON, and any other codec that meets packed state is given the JSON.
- Fory remains two to three times as fast on most shapes. About two thirds of our time is the write, which includes the exactness check.

The schema is half of the shipment's 242 bytes. In a main row, [a table per partition](row-dictionary.md) replaces it with an id.

## JSON of events and emits

`run.sh json-options`, in ns, the two quiet runs of three. No switch of Jackson is left that pays, so nothing changed.

| | decode a ping | encode an emit |
| --- | --- | --- |
| The default codec, with its exactness check | 566, 565 | 209, 214 |
| Plain Jackson with Blackbird | 578, 587 | 230, 233 |
| Without charset detection | 572, 575 | |
| Without the check for trailing tokens | 555, 578 | |
| Without the table of names | 1,004, 946 | |
| Without the type id, as a bound | 491, 502 | |
| With generated code for the strings that omit null | | 214, 221 |
