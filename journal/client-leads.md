# Two leads on clients that did not reproduce

**A delayed page during a split lists dead letters twice.** A model tester suspected `PartitionListing`. The client abandons the parent's requests when it learns of the child, so it ignores the late page and asks again.
`SplitDeadLetterTest.pageThatArrivesAfterTheCutoverRepeatsNoLetter` holds the page back in the simulator, and passes without a change.

**A bulk deletion's entity tag exceeds the header limit of 16 KiB.** On a real node with 200 partitions and about 50 dead letters in each, the tag of `/v1/dead-letters/discard` had 971 bytes.
By extrapolation, it reaches the limit at about 3,300 partitions, and earlier with longer histories, whose bounds compress less. No cluster of that size was run. `If-Match: *` and the command line do not send the tag.
A fix would carry the tag in the request's body, since a higher limit would apply to unauthenticated connections too.
