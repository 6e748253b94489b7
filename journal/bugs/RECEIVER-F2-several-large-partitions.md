# RECEIVER-F2: several large partitions each fill a disk

- **Found by** the independent audit of the fix of MOVES-F2. Three large partitions filled three disks of a copyset, and 70 of 120 events failed. `3f50a6f` passes.
- **Cause:** `ReceiverCapacity.estimateCopyBytes` counts filled receivers per partition.
- **Considered, and not tried:** distrusting all averages after one filled disk. That would extend [RECEIVER-F1](RECEIVER-F1-estimate-after-a-filled-disk.md) to every rebuild.
- **Fix:** leaders report the rows and the retained log of each partition, and `ReceiverCapacity` reserves their sum. The node's average remains for leaders of earlier formats.
- **Test:** `ControllerTest.severalPartitionsFarAboveTheAverageSizeFillAtMostOneDisk` failed before.
