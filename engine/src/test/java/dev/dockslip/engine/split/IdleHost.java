package dev.dockslip.engine.split;

import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.SplitMessage;
import java.time.Duration;
import java.util.List;

/** A host whose clock stands still, and whose messages are lost. */
class IdleHost implements SplitHost {
  @Override
  public int getPartitionId() {
    return 1;
  }

  @Override
  public long getTerm() {
    return 1;
  }

  @Override
  public Placement getPlacement() {
    Placement.Partition child =
        new Placement.Partition(getPartitionId(), Long.MAX_VALUE, List.of(1))
            .withOrigin(new Placement.Origin(0, 0, true));
    return new LeaderFixture().createPlacement().addPartitions(List.of(child));
  }

  @Override
  public EngineLimits getLimits() {
    return EngineLimits.DEFAULT;
  }

  @Override
  public Duration getErasureDeadline() {
    return null;
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }

  @Override
  public long getCommittedIndex() {
    return 0;
  }

  @Override
  public long getIndexOnAllVoters() {
    return 0;
  }

  @Override
  public boolean hasShortage() {
    return false;
  }

  @Override
  public void setCleanupIndex(long index) {}

  @Override
  public void setMissingKeys(boolean isMissingKeys) {}

  @Override
  public void sendMessage(int nodeId, SplitMessage message) {}

  @Override
  public boolean drainCalls() {
    return true;
  }

  @Override
  public void resumeCalls() {}

  @Override
  public void finishServing() {}

  @Override
  public void restart() {}
}
