# ARCHIVE-F1, ARCHIVE-F5: a constructor changed nested state, and a LIFO queue lost its order

**Found by** an independent review of the unlanded work. A record's constructor subtracted 5 from an account within it. The
handler had 95, the write's check made it 90, and the next event read 85. `Collections.asLifoQueue` came back as a FIFO queue.

**Cause.** The check that runs a record's constructor again compared only its containers, one level deep. No rule knew that wrapper.

**Fix.** `ContentSnapshot`, from that unlanded work, lists every mutable part before and after the constructor. The wrapper is refused.

**Test.** `SilentChangeTest.constructorThatChangesANestedObjectIsRefused` and `lifoQueueIsRefused`.

**Cost.** Two walks of a record's mutable parts per write, at each level of nested records. Writing a record with a list of 20 records takes 1.7 to 2.9 µs
instead of 1.2 to 1.5 µs (six alternating runs on a loaded machine).
