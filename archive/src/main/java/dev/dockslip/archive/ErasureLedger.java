package dev.dockslip.archive;

import dev.dockslip.engine.admin.ErasureRequest;
import dev.dockslip.engine.journal.EntryChanges;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Entry;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The erasures of one {@link ArchiveStream}, which a restore to an earlier point repeats. An
 * object, {@code erasures/INDEX-TIME}, names the keys of one log entry, and expires with that
 * entry.
 */
public final class ErasureLedger {
  /** An object of the ledger. */
  public record Item(String name, long index, Instant time) {}

  private final Archive archive;
  private final String directory;

  ErasureLedger(Archive archive, String streamDirectory) {
    this.archive = archive;
    directory = streamDirectory + "erasures/";
  }

  /**
   * Stores the erasures that {@code entry} finishes, if any. One that a restore repeats has an
   * object without its key: the stream has that key's data, and no later restore must repeat it.
   */
  public void writeErasures(Entry entry) throws IOException {
    List<ErasureRequest> requests = ErasureRequest.listDeleted(entry);
    if (!requests.isEmpty()) {
      List<KeyId> keyIds =
          requests.stream()
              .filter(request -> !request.isRestored())
              .map(ErasureRequest::keyId)
              .toList();
      long timeMillis = EntryChanges.findChangeTime(entry.payload(), /* isChild= */ false);
      var _ =
          archive.writeBody(
              directory + Names.formatNumber(entry.index()) + "-" + Names.formatNumber(timeMillis),
              new ByteWriter().writeList(keyIds, KeyId::writeTo));
    }
  }

  /** Lists the objects, the oldest first. */
  public List<Item> listItems() throws IOException {
    List<Item> items = new ArrayList<>();
    for (String name : Names.listObjects(archive.getStore(), directory, 2)) {
      long[] numbers = Names.parseNumbers(directory, name, 2);
      items.add(new Item(directory + name, numbers[0], Instant.ofEpochMilli(numbers[1])));
    }
    return items;
  }

  public List<KeyId> readKeys(Item item) throws IOException {
    return archive.readBody(item.name()).readList(KeyId::readFrom);
  }
}
