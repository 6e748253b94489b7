package dev.dockslip.verification.chaos.load.http;

import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Receipt;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.InterfaceHistory.JournalPage;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Reads the key that any client had acknowledged last. Not thread-safe. */
public final class HttpKeyReader {
  private static final int JOURNAL_RECORD_COUNT = 10;

  private final HttpCluster http;
  private final HistoryRecorder recorder;
  private final RandomGenerator random;

  public HttpKeyReader(HttpCluster http, HistoryRecorder recorder, RandomGenerator random) {
    this.http = http;
    this.recorder = recorder;
    this.random = random;
  }

  public void readState() throws InterruptedException {
    int key = recorder.getLastAcknowledgedKey();
    long startUs = RunClock.getTimeUs();
    HttpAnswer answer = http.sendCall(HttpCall.createGet(HttpCluster.getKeyPath(key)), random);
    if (answer.checkSuccess()) {
      JsonNode value = answer.body().required("values").get(ChaosApplication.LEDGER.name());
      recordRead(
          key,
          startUs,
          value == null
              ? Ledger.EMPTY
              : HttpAnswer.decodeValue(value, ChaosApplication.LEDGER.codec()));
    }
  }

  /** The newest record of a first page also counts as a read of the key's state. */
  public void readJournal() throws InterruptedException {
    int key = recorder.getLastAcknowledgedKey();
    long startUs = RunClock.getTimeUs();
    HttpAnswer answer =
        http.sendCall(
            HttpCall.createGet(
                HttpCluster.getKeyPath(key) + "/journal?limit=" + JOURNAL_RECORD_COUNT),
            random);
    if (!answer.checkSuccess()) {
      return;
    }
    List<Receipt> receipts = new ArrayList<>();
    for (JsonNode record : answer.body().required("records")) {
      if (!record.has("error")) {
        receipts.addAll(HttpAnswer.decodeReceipts(record));
      }
    }
    boolean isComplete =
        !answer.body().required("truncated").asBoolean() && !answer.body().has("next_page_token");
    recorder.recordJournalPage(new JournalPage(key, receipts, isComplete));
    if (!receipts.isEmpty()) {
      recordRead(key, startUs, receipts.getFirst().ledger());
    } else if (isComplete) {
      recordRead(key, startUs, Ledger.EMPTY);
    }
  }

  private void recordRead(int key, long startUs, Ledger ledger) {
    recorder.recordRead(new History.Read(key, new Interval(startUs, RunClock.getTimeUs()), ledger));
  }
}
