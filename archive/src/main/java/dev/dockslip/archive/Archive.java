package dev.dockslip.archive;

import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one cluster. Thread-safe; methods block.
 *
 * <pre>
 * CLUSTER/timelines/TIMELINE               a {@link Timeline} in which a cluster has run
 * CLUSTER/plans/TIMELINE                   the plan of the restore that founds it
 * CLUSTER/TIMELINE/calls/                  see {@link CallRecordStore}
 * CLUSTER/TIMELINE/receipts/NODE           a {@link Receipt}
 * CLUSTER/TIMELINE/deployments/SEQUENCE    the active application version
 * CLUSTER/TIMELINE/PARTITION/RECOVERY_ID/  an {@link ArchiveStream}
 * </pre>
 */
public final class Archive {
  private static final String TIMELINES = "timelines/";
  private static final String PLANS = "plans/";
  private static final Pattern CLUSTER_ID =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private interface Listing {
    List<String> listNames(String directory) throws IOException;
  }

  private final ObjectStore store;
  private final UUID clusterId;
  private volatile boolean requiresTimeline;

  public Archive(ObjectStore store, UUID clusterId) {
    this.store = store;
    this.clusterId = clusterId;
  }

  /** Lists the clusters that have objects in {@code store}. */
  public static List<UUID> listClusterIds(ObjectStore store) throws IOException {
    return store.listDirectories("").stream()
        .filter(CLUSTER_ID.asMatchPredicate())
        .map(UUID::fromString)
        .toList();
  }

  /** Lists the timelines in which a cluster has run, oldest first. */
  public List<Long> listTimelineIds() throws IOException {
    List<Long> ids = listIds(TIMELINES);
    if (ids.isEmpty() && requiresTimeline) {
      throw new ArchiveException(
          "the archive of %s is empty, but it had a backup; mount its volume or, if it was deleted on purpose, choose another archive.uri"
              .formatted(this));
    }
    return ids;
  }

  /** Makes {@link #listTimelineIds} fail instead of returning none, as on an empty mount point. */
  public void requireTimeline() {
    requiresTimeline = true;
  }

  /** Lists the timelines that a restore has planned, oldest first. */
  public List<Long> listPlanIds() throws IOException {
    return listIds(PLANS);
  }

  /** Returns the highest timeline in which a cluster has run, or 0 if there is none. */
  public long findLastTimelineId() throws IOException {
    return listTimelineIds().stream().reduce(0L, Math::max);
  }

  /** Returns the highest timeline that was planned or has run, or 0 if there is none. */
  public long findLastUsedTimelineId() throws IOException {
    return listPlanIds().stream().reduce(findLastTimelineId(), Math::max);
  }

  public Timeline readTimeline(long timelineId) throws IOException {
    return Timeline.readFrom(readBody(getName(TIMELINES, timelineId)));
  }

  /** Records that a cluster runs in {@code timeline}, unless an earlier start of it is stored. */
  public void addTimeline(Timeline timeline) throws IOException {
    String name = getName(TIMELINES, timeline.id());
    byte[] stored = store.getObject(name);
    if (stored == null || startsLater(name, stored, timeline.startTimeMillis())) {
      writeBody(name, timeline.writeTo(new ByteWriter()));
    }
  }

  /** A damaged object is left for a verification to name, since its start may be far earlier. */
  private static boolean startsLater(String name, byte[] contents, long timeMillis) {
    try {
      return Timeline.readFrom(ObjectFormat.decode(name, contents)).startTimeMillis() > timeMillis;
    } catch (ArchiveException _) {
      return false;
    }
  }

  public String getTimelineName(long timelineId) {
    return getName(TIMELINES, timelineId);
  }

  /** Lists the timelines that have uploads, whether or not {@link #listTimelineIds} has them. */
  public List<Long> listTimelineDirectories() throws IOException {
    return store.listDirectories(clusterId + "/").stream()
        .filter(Names::isNumber)
        .map(HexFormat::fromHexDigitsToLong)
        .toList();
  }

  /** Replaces the {@link Receipt} of {@code nodeId}. */
  public void writeReceipt(long timelineId, int nodeId, Map<Integer, Long> archivedIndexes)
      throws IOException {
    var _ =
        writeBody(
            getReceiptDirectory(timelineId) + Names.formatNumber(nodeId),
            new ByteWriter()
                .writeList(
                    List.copyOf(archivedIndexes.entrySet()),
                    (index, writer) ->
                        writer.writeVarint(index.getKey()).writeVarint(index.getValue())));
  }

  public List<Receipt> readReceipts(long timelineId) throws IOException {
    String directory = getReceiptDirectory(timelineId);
    List<Receipt> receipts = new ArrayList<>();
    for (String name : Names.listObjects(store, directory, 1)) {
      Map<Integer, Long> indexes = new TreeMap<>();
      readBody(directory + name)
          .readList(reader -> Map.entry(reader.readVarintAsInt(), reader.readVarint()))
          .forEach(index -> indexes.put(index.getKey(), index.getValue()));
      receipts.add(new Receipt(directory + name, indexes));
    }
    return receipts;
  }

  /** Records that the leader that committed {@code index} uploads to another archive. */
  public void writeForeignIndex(long timelineId, int partition, long index) throws IOException {
    var _ =
        writeBody(
            getDirectory() + getForeignIndexKind(timelineId) + Names.formatNumber(partition),
            new ByteWriter().writeVarint(index));
  }

  /** Returns the indexes that {@link #writeForeignIndex} has stored, by partition. */
  public Map<Integer, Long> readForeignIndexes(long timelineId) throws IOException {
    String kind = getForeignIndexKind(timelineId);
    Map<Integer, Long> indexes = new TreeMap<>();
    for (long partition : listIds(kind)) {
      indexes.put(
          (int) partition,
          readBody(getDirectory() + kind + Names.formatNumber(partition)).readVarint());
    }
    return indexes;
  }

  /**
   * Each deployment has its own object, so a node that lags overwrites no later one.
   *
   * @param sequence that of the deployment, or 0 for the configured version of a restored cluster
   */
  public void writeActiveVersion(long timelineId, long sequence, String version)
      throws IOException {
    var _ =
        writeBody(
            getDeploymentDirectory(timelineId) + Names.formatNumber(sequence),
            new ByteWriter().writeString(version));
  }

  /** Lists the sequences of the deployments that {@code timelineId} has recorded, oldest first. */
  public List<Long> listDeploymentSequences(long timelineId) throws IOException {
    return listIds(Names.formatNumber(timelineId) + "/deployments/");
  }

  public String readActiveVersion(long timelineId, long sequence) throws IOException {
    return readBody(getDeploymentDirectory(timelineId) + Names.formatNumber(sequence)).readString();
  }

  public String getPlanName(long timelineId) {
    return getName(PLANS, timelineId);
  }

  public ByteReader readPlan(long timelineId) throws IOException {
    return readBody(getPlanName(timelineId));
  }

  public void writePlan(long timelineId, ByteWriter plan) throws IOException {
    String name = getPlanName(timelineId);
    store.putObject(
        name, ObjectFormat.encode(name, ObjectFormat.PLAN_VERSION, plan, 0).toByteArray());
  }

  public void deletePlan(long timelineId) throws IOException {
    store.deleteObject(getPlanName(timelineId));
  }

  public CallRecordStore getCallRecords() {
    return new CallRecordStore(this, getDirectory() + PLANS);
  }

  public ArchiveStream getStream(long timelineId, int partition, int recoveryId) {
    return new ArchiveStream(
        this,
        getPartitionDirectory(timelineId, partition) + Names.formatNumber(recoveryId) + "/",
        recoveryId);
  }

  /** Returns the stream with the highest recovery id among those that have a segment, or null. */
  public @Nullable ArchiveStream findLastStream(long timelineId, int partition) throws IOException {
    String directory = getPartitionDirectory(timelineId, partition);
    for (String name : Names.listDirectories(store, directory, 1).reversed()) {
      ArchiveStream stream =
          getStream(timelineId, partition, (int) Names.parseNumber(directory, name));
      if (stream.findSegment(Long.MAX_VALUE) != null) {
        return stream;
      }
    }
    return null;
  }

  /** Lists the streams of all partitions of a timeline, including those of split children. */
  public List<ArchiveStream> listStreams(long timelineId) throws IOException {
    List<ArchiveStream> streams = new ArrayList<>();
    for (int partition : listPartitionIds(timelineId)) {
      streams.addAll(listStreams(timelineId, partition));
    }
    return streams;
  }

  /** Lists the partitions that have objects in {@code timelineId}. */
  public List<Integer> listPartitionIds(long timelineId) throws IOException {
    return store.listDirectories(getName("", timelineId) + "/").stream()
        .filter(name -> name.matches("[0-9]{1,9}"))
        .map(Integer::parseInt)
        .toList();
  }

  /** Lists the streams of one partition, one per recovery. */
  public List<ArchiveStream> listStreams(long timelineId, int partition) throws IOException {
    List<ArchiveStream> streams = new ArrayList<>();
    String directory = getPartitionDirectory(timelineId, partition);
    for (String recovery : Names.listDirectories(store, directory, 1)) {
      streams.add(getStream(timelineId, partition, (int) Names.parseNumber(directory, recovery)));
    }
    return streams;
  }

  /**
   * Lists all objects of the timelines before {@code timelineId}. Their {@link Timeline} objects
   * come first, so that no listed timeline is partly deleted.
   */
  public List<String> listObjectsBefore(long timelineId) throws IOException {
    List<String> names = new ArrayList<>();
    for (String kind : List.of(TIMELINES, PLANS)) {
      listIds(kind).stream()
          .filter(id -> id < timelineId)
          .forEach(id -> names.add(getName(kind, id)));
    }
    for (long id : listTimelineDirectories()) {
      if (id < timelineId) {
        names.addAll(listObjectsBelow(getName("", id) + "/"));
      }
    }
    return names;
  }

  /** Lists what unfinished writes have left, such as those of a killed node. */
  public List<String> listIncompleteUploads() throws IOException {
    return listNamesBelow(getDirectory(), store::listIncompleteUploads);
  }

  /** Describes each file that has been renamed or copied from a node's object. None is read. */
  public List<String> describeRenamedObjects() throws IOException {
    return listObjectsBelow(getDirectory()).stream()
        .filter(name -> Names.isRenamed(name.substring(name.lastIndexOf('/') + 1)))
        .map(name -> String.valueOf(Names.createForeignNameException(name).getMessage()))
        .toList();
  }

  /** Deletes the objects in the order of {@code names}. */
  public void deleteObjects(List<String> names) throws IOException {
    for (String name : names) {
      store.deleteObject(name);
    }
  }

  /** Returns the last entry of {@link #findLastStream}, or null. */
  public @Nullable ArchivedEntry findLastEntry(long timelineId, int partition) throws IOException {
    ArchiveStream stream = findLastStream(timelineId, partition);
    return stream == null ? null : stream.readLastSegment().computeEndPoint().entry();
  }

  public String getPartitionDirectory(long timelineId, int partition) {
    return "%s/%s/%s/".formatted(clusterId, Names.formatNumber(timelineId), partition);
  }

  @Override
  public String toString() {
    return "cluster " + clusterId + " in " + store;
  }

  ObjectStore getStore() {
    return store;
  }

  String getDirectory() {
    return clusterId + "/";
  }

  List<String> listObjectsBelow(String directory) throws IOException {
    return listNamesBelow(directory, child -> store.listObjects(child, "", Integer.MAX_VALUE));
  }

  private List<String> listNamesBelow(String directory, Listing listing) throws IOException {
    List<String> names = new ArrayList<>();
    listing.listNames(directory).forEach(name -> names.add(directory + name));
    for (String child : store.listDirectories(directory)) {
      names.addAll(listNamesBelow(directory + child + "/", listing));
    }
    return names;
  }

  ByteReader readBody(String name) throws IOException {
    return ObjectFormat.decode(name, checkPresent(name, store.getObject(name)));
  }

  /** Returns the stored size. */
  int writeBody(String name, ByteWriter body) throws IOException {
    byte[] contents = ObjectFormat.encode(name, body, 0).toByteArray();
    putObject(name, contents);
    return contents.length;
  }

  /** Only a timeline or a plan starts an archive, so an empty mount point gets no other object. */
  void putObject(String name, byte[] contents) throws IOException {
    String directory = getDirectory();
    if (name.startsWith(directory + TIMELINES) || name.startsWith(directory + PLANS)) {
      store.putObject(name, contents);
    } else {
      store.putObjectBelow(directory, name, contents);
    }
  }

  static byte[] checkPresent(String name, byte @Nullable [] contents) throws ArchiveException {
    if (contents == null) {
      throw ArchiveException.forObject(name, "is missing");
    }
    return contents;
  }

  private String getDeploymentDirectory(long timelineId) {
    return getName("", timelineId) + "/deployments/";
  }

  private static String getForeignIndexKind(long timelineId) {
    return Names.formatNumber(timelineId) + "/foreign-indexes/";
  }

  private String getReceiptDirectory(long timelineId) {
    return getName("", timelineId) + "/receipts/";
  }

  private String getName(String directory, long timelineId) {
    return clusterId + "/" + directory + Names.formatNumber(timelineId);
  }

  private List<Long> listIds(String kind) throws IOException {
    String directory = clusterId + "/" + kind;
    List<Long> ids = new ArrayList<>();
    for (String name : Names.listObjects(store, directory, 1)) {
      ids.add(Names.parseNumber(directory, name));
    }
    return ids;
  }
}
