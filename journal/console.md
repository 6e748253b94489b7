# The web console

An operator needs the cluster's health and a key's history in a browser, on networks without
outside access, from a project that builds with Maven alone. The options were compared by argument;
only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| Technology | ES modules and CSS, served as written | A framework with a bundler adds Node.js to every build, for three pages |
| Data | Poll the public API once a second | A private stream duplicates routes, and `EventSource` cannot send a bearer token |
| Credentials | The API's token, in session storage | A cookie needs sessions on every node, and protection against cross-site requests |
| Keys and errors as text | Only text nodes, enforced by `require-trusted-types-for` | Escaping templates fails at the first omission |
| Charts | Two minutes, in the tab | History on the nodes repeats what Prometheus does |
| Service health | The serving node's `/metrics` | Reading other nodes needs cross-origin requests. Totals would need the counters in the nodes' status reports, which remains open |

## Details that would have given wrong answers

- `JSON.parse` rounds integers above 2^53, so a changed 64-bit id would show as unchanged. Numbers
  keep their source text through `JSON.rawJSON`.
- Browsers remove the segments `.` and `..` from a URL even if they are percent-encoded. The journal
  of key `.` would be the state of key `journal`, so the console refuses both keys.
- The first rule for a service was "answering unless the last second had a retry". A trial with the
  mock services down showed them in green once calls had stopped. The state now needs an answer
  within the last 10 s, and is otherwise idle.
- A sum over the partitions that answered falls during an outage. Such samples are left out.

## Layout

The first key page had the state above the timeline, as unindented JSON. In a screenshot it was
unreadable, and took a third of the window. It is now indented, in a column beside the timeline.

## Many dead letters

A trial with 130 dead letters could reach only 100, and found no count. The options were compared by argument.

| question | chosen | rejected |
| --- | --- | --- |
| Count and filter | The HTTP node scans up to 100,000 entries, and the page polls less often if that is slow | A stored count changes the data format, and would not serve the filter |
| A key's letters and maps | Two small requests to its partition | Scanning all letters for one key; adding them to every read of a key |
| Keeping the focus | A refresh matches rows by id, and changes only what differs | Replacing the table when its length changes, which lost the focus after each command |
| The focus when its row goes | The next row | The next row's button, which a repeating Enter key would press |
| Back | The page scrolls to the stored position while its content arrives | The browser's restoration runs before any content exists |

The guard against moved buttons compared the clicked button with the target of the last `pointermove`. Scrolling fires no such event, so it
dropped every click after a turn of the wheel. It now follows scrolling by the wheel, but not scrolling that a refresh causes.

The first version of the matching left a changed text beside its replacement, as "Health unknownHealthy". The test of a hanging node caught it.
