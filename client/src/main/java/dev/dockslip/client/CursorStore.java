package dev.dockslip.client;

/**
 * Keeps one {@link Cursor} per partition in the same transactional store as a consumer's effects.
 * Two transactions make those effects exactly-once, and fence superseded instances:
 *
 * <pre>{@code
 * client.subscribe(MILESTONES, ConsumerSettings.named("billing"),
 *     (partition, offered) -> database.inTransaction(transaction -> {
 *       Cursor cursor = transaction.lockCursor(partition).orElse(offered).claim(offered.epoch());
 *       transaction.putCursor(partition, cursor);
 *       return cursor;
 *     }),
 *     batch -> database.inTransaction(transaction -> {
 *       Cursor cursor = transaction.lockCursor(batch.partition()).orElseThrow().advance(batch);
 *       transaction.putCursor(batch.partition(), cursor);
 *       return transaction.insertMilestones(batch.emits());
 *     }));
 * }</pre>
 */
@FunctionalInterface
public interface CursorStore {
  /**
   * Durably raises the stored epoch of {@code partition} to that of {@code offered}, and returns
   * the cursor to resume after. Called on the consumer's executor before the first batch, and again
   * after the handler or this method has thrown. After a forced recovery or a restore, it is also
   * called for some ids that the cluster does not have, to find the cursors of undone splits.
   *
   * @param offered the new epoch, and the sequence to start from if none is stored
   * @throws DockslipException with reason {@code FENCED} if the stored epoch is higher
   */
  Cursor claimPartition(int partition, Cursor offered) throws Exception;
}
