package dev.dockslip.raft;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The node ids of a group. Learners receive the log but count toward no quorum.
 *
 * @param voters not empty
 * @param generation identifies the target of {@link RaftNode#reconfigure} that led here
 */
public record Membership(List<Integer> voters, List<Integer> learners, int generation) {
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_VALUE_COUNT = 3;

  public Membership(List<Integer> voters, List<Integer> learners) {
    this(voters, learners, 0);
  }

  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    long validIdCount =
        Stream.concat(voters.stream(), learners.stream()).filter(id -> id > 0).distinct().count();
    if (voters.isEmpty() || validIdCount != voters.size() + learners.size()) {
      throw new IllegalArgumentException(
          "expected at least one voter and distinct positive ids, found voters %s and learners %s"
              .formatted(voters, learners));
    }
  }

  /** Decodes the payload of a {@code MEMBERSHIP} entry. */
  public static Membership decode(byte[] payload) {
    int[] values = new int[payload.length / Integer.BYTES];
    ByteBuffer.wrap(payload).asIntBuffer().get(values);
    if (values.length < HEADER_VALUE_COUNT
        || values[0] != FORMAT_VERSION
        || values[1] < 0
        || values[1] > values.length - HEADER_VALUE_COUNT) {
      throw new IllegalArgumentException(
          "payload of %d bytes is not a membership of version %d"
              .formatted(payload.length, FORMAT_VERSION));
    }
    List<Integer> ids = Arrays.stream(values).skip(HEADER_VALUE_COUNT).boxed().toList();
    return new Membership(ids.subList(0, values[1]), ids.subList(values[1], ids.size()), values[2]);
  }

  /**
   * Encodes the format version, the voter count, the generation, the voters and the learners as
   * 32-bit integers.
   */
  public byte[] encode() {
    List<Integer> members = getMembers();
    ByteBuffer payload = ByteBuffer.allocate((HEADER_VALUE_COUNT + members.size()) * Integer.BYTES);
    payload.putInt(FORMAT_VERSION).putInt(voters.size()).putInt(generation);
    members.forEach(payload::putInt);
    return payload.array();
  }

  /** Returns the voters, then the learners. */
  public List<Integer> getMembers() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean isVoter(int nodeId) {
    return voters.contains(nodeId);
  }

  public int getQuorumSize() {
    return voters.size() / 2 + 1;
  }

  /** Returns the number of nodes that vote in only one of this membership and {@code other}. */
  long countChangedVoters(Membership other) {
    return voters.stream().filter(id -> !other.isVoter(id)).count()
        + other.voters.stream().filter(id -> !isVoter(id)).count();
  }
}
