# SPLIT-F1, CONN-F8, KEYS-F4: a split deleted the emits of live dead letters

**Found by** three model testers separately: those of splits, of connectors and of keys.

**Symptom.** 40 inputs failed while `dead-letters` had no subscription, and their partition was split. A minute later a new subscription got 21 emits, although all 40 letters existed.

**Cause.** Letters move with their keys, and emits stay in the parent's stream. The parent took a letter that was not among its own rows for deleted.

**Fix.** Only a key's owner judges its letters (`DeadLetters.isDeleted`). From format 5 on, the parent's sweep asks the owners of the moved keys in each page, and erases the emits whose letters they report as deleted.
Without an answer, or at format 4, the emits stay.

**Rejected.**

- Keeping the emits of moved keys for good is safe, but they count toward the parent's backlog quota. The first of them also stops all trimming, and only `output discard`, which drops live emits too, would free them.
- A notice from the child at each deletion can be lost, and would need a stored queue. A query needs no state.
- Emitting inherited letters again in the child would give a subscription each one twice.

**Cost.** While a parent keeps emits of moved letters without a subscription, it reads them once a minute, and sends their ids to the owners, one page at a time.
A recovery or restore that undoes a letter's deletion in the child alone does not bring its emit back.

**Test.** `SplitDeadLetterTest`.
