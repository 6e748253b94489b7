package dev.dockslip.verification.chaos.load;

import dev.dockslip.verification.chaos.checker.Violations;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.load.http.HttpBatchSender;
import dev.dockslip.verification.chaos.load.http.HttpCluster;
import dev.dockslip.verification.chaos.load.http.HttpEventSender;
import dev.dockslip.verification.chaos.load.http.HttpKeyReader;
import dev.dockslip.verification.chaos.load.http.HttpSubscriber;
import dev.dockslip.verification.chaos.load.kafka.KafkaProcesses;
import dev.dockslip.verification.chaos.load.kafka.KafkaPublisher;
import dev.dockslip.verification.chaos.load.kafka.KafkaReceiptReader;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The clients of a run that use HTTP and Kafka. They share their keys with the Java clients, and
 * add about a quarter to the live load.
 */
public final class InterfaceClients implements AutoCloseable {
  public static final String HTTP_LOAD_PREFIX = "http-";
  public static final String SINGLE_EVENT_LOAD = HTTP_LOAD_PREFIX + "events";
  public static final String BATCH_LOAD = HTTP_LOAD_PREFIX + "batches";
  public static final String KAFKA_LOAD = "kafka";

  private static final int SINGLE_EVENT_SENDER_COUNT = 16;
  private static final int BATCH_SENDER_COUNT = 2;
  private static final int SINGLE_EVENT_RATE_DIVISOR = 20;
  private static final int STREAM_RATE_DIVISOR = 10;
  private static final int ABORT_STEP_COUNT = 25;

  private final Duration stepInterval;
  private final HistoryRecorder recorder;
  private final SplittableRandom random;
  private final Violations.Reporter failureReporter;
  private final HttpCluster http;
  private final KafkaProcesses kafka;
  private final KafkaPublisher publisher;
  private final KafkaReceiptReader kafkaReader;
  private final List<RepeatedTask> inputTasks = new ArrayList<>();
  private final List<RepeatedTask> outputTasks = new ArrayList<>();

  /**
   * Where the clients connect, and how often.
   *
   * @param directory receives the data and logs of the Kafka broker and the connectors
   * @param stepInterval the time between the batches, reads or fetches of one client
   */
  public record Settings(
      List<URI> httpUrls, Path directory, List<String> jvmOptions, Duration stepInterval) {}

  /**
   * Starts Kafka, and creates the subscriptions. No other consumer may have acknowledged an emit
   * yet, since a new subscription starts at the oldest one that the cluster keeps.
   */
  public InterfaceClients(
      Settings settings,
      List<String> clientAddresses,
      HistoryRecorder recorder,
      SplittableRandom random,
      Violations.Reporter failureReporter)
      throws IOException, InterruptedException {
    stepInterval = settings.stepInterval();
    this.recorder = recorder;
    this.random = random;
    this.failureReporter = failureReporter;
    http = new HttpCluster(settings.httpUrls(), recorder);
    for (String name : List.of(HttpSubscriber.SUBSCRIPTION, KafkaProcesses.SUBSCRIPTION)) {
      HttpSubscriber.createSubscription(http, name, random);
      recorder.recordSubscribedReceipts(name, List.of());
    }
    kafka = new KafkaProcesses(settings.directory(), settings.jvmOptions(), clientAddresses);
    publisher = new KafkaPublisher(kafka.getClients(), recorder);
    kafkaReader = new KafkaReceiptReader(kafka.getClients(), recorder);
  }

  public KafkaProcesses getKafka() {
    return kafka;
  }

  /** Waits until an event that is published from now on has passed the source and the sink. */
  public void awaitKafkaRoundTrip() {
    kafkaReader.awaitRoundTrip();
  }

  /** Starts the senders, readers and consumers, in proportion to the {@code liveRate}. */
  void startClients(EventMix mix, int liveRate) {
    Duration singleEventInterval =
        Duration.ofSeconds(SINGLE_EVENT_SENDER_COUNT * SINGLE_EVENT_RATE_DIVISOR)
            .dividedBy(liveRate);
    for (int index = 0; index < SINGLE_EVENT_SENDER_COUNT; index++) {
      String name = SINGLE_EVENT_LOAD + "-" + index;
      var sender = new HttpEventSender(http, createSequence(name, mix), recorder, random.split());
      inputTasks.add(startTask(name, singleEventInterval, sender::sendNextEvent));
    }
    double streamRate = (double) liveRate / STREAM_RATE_DIVISOR;
    for (int index = 0; index < BATCH_SENDER_COUNT; index++) {
      String name = BATCH_LOAD + "-" + index;
      var sender = new HttpBatchSender(http, createSequence(name, mix), recorder, random.split());
      inputTasks.add(
          startTask(name, stepInterval, () -> sender.sendEvents(streamRate / BATCH_SENDER_COUNT)));
    }
    int eventsPerStep = (int) Math.ceil(streamRate * stepInterval.toMillis() / 1000);
    EventSequence published = createSequence(KAFKA_LOAD, mix);
    inputTasks.add(
        startTask(
            KAFKA_LOAD, stepInterval, () -> publisher.publishEvents(published, eventsPerStep)));
    EventSequence aborted = createSequence(KAFKA_LOAD, mix);
    inputTasks.add(
        startTask(
            "kafka-aborts",
            stepInterval.multipliedBy(ABORT_STEP_COUNT),
            () -> publisher.abortEvent(aborted)));

    var stateReader = new HttpKeyReader(http, recorder, random.split());
    inputTasks.add(startTask("http-reads", stepInterval, stateReader::readState));
    var journalReader = new HttpKeyReader(http, recorder, random.split());
    inputTasks.add(startTask("http-journals", stepInterval, journalReader::readJournal));
    var subscriber = new HttpSubscriber(http, recorder, random.split());
    outputTasks.add(startTask("http-subscriber", stepInterval, subscriber::consumePage));
    outputTasks.add(startTask("kafka-reader", Duration.ZERO, kafkaReader::readRecords));
    outputTasks.add(startTask("kafka-connector", stepInterval, kafka::checkConnector));
  }

  /** Sends no further events, and waits until the current ones have an outcome. */
  void finishInputs() {
    RepeatedTask.finishAll(inputTasks);
    publisher.flushEvents();
  }

  /** Records the rest of the output topic. Every subscription must have acknowledged all emits. */
  void finishOutputs() {
    RepeatedTask.finishAll(outputTasks);
    kafkaReader.readToEnd();
  }

  @Override
  public void close() {
    inputTasks.forEach(RepeatedTask::close);
    outputTasks.forEach(RepeatedTask::close);
    publisher.close();
    kafkaReader.close();
    kafka.close();
    http.close();
  }

  private EventSequence createSequence(String name, EventMix mix) {
    return new EventSequence(name, mix, recorder, random.split());
  }

  private RepeatedTask startTask(String name, Duration interval, RepeatedTask.Step step) {
    return new RepeatedTask(name, interval, step, failureReporter);
  }
}
