# Importing a split's batch in pages

**Problem.** A batch of at most 512 KiB could log 38 MB in the child ([SPLIT-F2](bugs/SPLIT-F2-F6-oversized-batches.md)). A change addresses a row as it is stored, and the log addresses it through its key's bundle,
so the child deletes an outdated bundle and restores it afterwards. The parent commits the last batch with its cutover, so the child cannot refuse that one. Clusters in this state must recover at format 4, while their other nodes still run `103c1311`.

| option | result |
| --- | --- |
| A log operation that bypasses bundles | Followers of `103c1311` cannot apply it, and the format cannot rise while they crash |
| Bypass each bundle once per batch | Fixes the three reported cases, which have one key. It is no bound: 14,000 keys with a deleted prefix and a bundle of 1.9 KB log over 26 MB, from a batch of about 1 MB |
| The parent estimates the child's writes | It does not know which bundles the child has, and the stored batches remain |
| Pages, with the offset in `SPLIT_IMPORT` | Changes a stored row. It saves a successor at most one batch of work |
| **Pages, counted with the last one** | Chosen, together with one bypass per page |

**Why a successor may start the batch again.** Each change sets or deletes stored rows, and the counters are computed from the rows that it replaces. A whole batch over any part of itself therefore gives the same rows and counters.
The steps that cannot be repeated are in the entry that counts the batch: the inherited header, the inboxes' excess, and the child's own rows, such as its ancestry. Those rows are bounded by the limit on subscriptions.

**What the rest of the system sees.** A pending child's rows were never a consistent state, and its progress still changes by whole batches, so restores and recoveries are unchanged. The child answers no query while it imports,
because the parent would send the batch again.

**The upgrade.** Three nodes of `103c1311` were left in the crash loop, with 8 exits in four rounds, and then upgraded one at a time. The moved keys were readable once the first node ran the new release, no node exited again, and both maps were whole.
That is one run. An old node that is elected in the child first still exits, and a later election then falls to the upgraded node.
