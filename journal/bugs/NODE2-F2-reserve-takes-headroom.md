# NODE2-F2: the log's reserve took all space above `limits.min-free-disk`

- **Found by** a model tester, in a rolling upgrade from format 4.
- **How it showed:** three nodes had 30 MiB free above `limits.min-free-disk`. Each upgraded node put all of that into `log/reserve`. After 2 MiB of growth, the cluster refused all input. The code before the reserve accepted it.
- **Cause:** `DiskReserveKeeper` extended the file down to exactly the threshold, and did so again whenever space was freed.
- **Fix:** the file grows only while over twice `limits.min-free-disk` is free. The sizing rule now includes its 128 MiB.
- **On a real node** with a volume of 560 MiB and a minimum of 300 MiB, the earlier code accepted 176 MB and reserved 41 MiB. The fix accepted 241 MB.
- **Cost:** a node that never has that much free space gets no reserve, and needs a larger volume once its disk is full.
- **Test:** `ResourceLimitsTest.logReserveLeavesHeadroomAboveTheMinimumFreeSpace`.
