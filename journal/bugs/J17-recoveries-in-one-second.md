# J17: two recoveries in the same second

- **Known from** [the recovery's design](../recovery.md). Two recoveries on disjoint nodes got one recovery id, and so the same terms and id ranges. A node that met both stopped.
- **Cause:** the id is the time in seconds, and nodes that cannot reach each other cannot take a lock.
- **Fix:** each of the first eight members owns every n-th second. A recovery takes the nearest second, preferably a past one, that belongs to a member which it has polled. Disjoint nodes own disjoint seconds.
- **Rejected:** random bits. The id has 31 bits, all of which the time needs, and a wider one would push invocation ids past 2<sup>53</sup>. One slot per member of a large cluster would move the id by up to a minute, within which a second recovery from the same copy would get it again. Eight slots move it by at most 7 s, and only if a member is silent. Each of a recovery's two polls then takes 3 s.
- **What stays:** the two sides know different members, or one has none of the first eight. The node still stops then, with its data unchanged.
- **Test:** `LateCopyTest.nodesOfTwoRecoveriesInTheSameSecondKeepRunning`.
