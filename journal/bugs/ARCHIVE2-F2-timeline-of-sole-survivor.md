# ARCHIVE2-F2: a sole survivor's recovery did not stop the lost majority

- **Found by** a model tester of the archive's fixes, as a regression of [RECORD2-F4](RECORD2-F4-F5-timeline-start.md). The survivor's clock was 5 s fast. The two lost nodes started in isolation, processed an event and placed its hold. The recovered history then replaced theirs.
- **Cause:** a timeline was stored only with a majority's time, which that survivor lacks. The same object stops the nodes of earlier timelines.
- **Fix:** without that time, the timeline is stored with the largest start. That is a true upper bound, so an expiry deletes nothing for it, and the first upload with a majority's time lowers it.
- **Cost and limits:** one more write in that case.
- **Test:** `ArchiveClockTest.survivorWithoutAConfirmedClockStopsTheLostMajority`.
