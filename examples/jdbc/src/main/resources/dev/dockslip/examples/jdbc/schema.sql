-- The progress of the subscription: one row per partition of the cluster.
CREATE TABLE shipment_update_cursor (
  partition_id INTEGER PRIMARY KEY,
  consumer_epoch BIGINT NOT NULL,
  emit_sequence BIGINT NOT NULL,
  history_id BIGINT NOT NULL
);

-- Needs no unique key: the cursor already prevents duplicates.
CREATE TABLE shipment_update (
  shipment_id VARCHAR NOT NULL,
  event_count BIGINT NOT NULL,
  cause VARCHAR NOT NULL,
  status VARCHAR NOT NULL
);
