# CONSOLE-F3 to F8: stale figures and lost input

A model tester found these in Chromium. The tests are in `ConsoleTest`.

| id | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| F3 | With two of three nodes down, the page blamed the live node every 4 s | The report waited 2 s for the dead nodes and then for an election, which exceeded the page's 3 s | It awaits no election while most replicas are unreachable | `overviewShowsLoadAndTheLossOfANode` |
| F4 | The count of keys stayed; a failed "Show more" removed its button | One read; the button was hidden before the request | The count is polled, and the button stays | `keysPageSearchesByAttribute`, `keysPageKeepsItsRowsAfterAFailureAndBack` |
| F5 | A page that opened during its node's start stayed dead | The first request was not repeated | It is, every second | `pageRecoversFromAFailedStart` |
| F6 | A plain-text result was shown in base64 | The API encodes all that is not JSON | The page decodes printable UTF-8 | `callsOfAPausedKeyAreShownAndAbandoned` |
| F7 | Back lost the further rows, "Show more" the focus, and a refused Resolve its input | Each was rebuilt or closed first | The last listing is kept for its history entry, and the dialog closes on success | `keysPageKeepsItsRowsAfterAFailureAndBack`, `openCallIsStoppedAndResolved` |
| F8 | A refused skip advised the command line; the filter ignored calls; a redrive that failed again was shown in green | | A link to the key's page; `contains` on `/v1/open-calls`; a neutral text, since the command does not wait for the handler | `callsOfAPausedKeyAreShownAndAbandoned`, `openCallIsStoppedAndResolved` |
