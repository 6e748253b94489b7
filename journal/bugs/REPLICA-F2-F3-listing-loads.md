# REPLICA-F2 and F3: listings of large values exhausted the heap, or timed out

**Symptom.** A model tester listed 6,000 values of 400 KB with 48 threads, and two of three nodes exited with `OutOfMemoryError`. An export of 4,000 values of 1 MB timed out after 4% of them.

**Cause.** A page loaded the value rows of its next 256 keys, although it returns 1 MiB. Each load could retain a quarter of its partition's row memory, and 256 loads could wait.

**Fix.** A partition's unfinished loads share that quarter. A page's load of values ends with the row that reaches the page's size, so the work follows what the page returns.

Loading in growing rounds was considered, since a key does not tell its row's size. It would add up to four round trips to the scan threads to every page, whereas the load itself sees each size as it arrives.

**Cost.** One more atomic addition per row that is read from the store.

**Tests.** `RowCacheTest.unfinishedLoadsShareOneBudget` and `loadEndsWithTheRowThatReachesItsLimit`.
