package dev.dockslip.server.console;

import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.Step.Action.CALL;
import static dev.dockslip.server.Step.Action.CALL_AT_MOST_ONCE;
import static dev.dockslip.server.Step.Action.EMIT;
import static dev.dockslip.server.Step.Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS;
import static dev.dockslip.server.Step.Action.FAIL_UNTIL_FILE_EXISTS;
import static dev.dockslip.server.Step.Action.INCREMENT;
import static dev.dockslip.server.Step.Action.PUT_ENTRY;
import static dev.dockslip.server.Step.Action.RECORD;
import static dev.dockslip.server.Step.Action.SET_TIMER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.Conditions;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.interactions.WheelInput;

/** The console in Chromium, against three node processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("program:chromedriver")
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)> a/b?c#d&e+f%20 é";
  private static final String LETTER_ROWS = "#dead-letters tbody tr";

  private ScriptedCluster cluster;
  private Browser browser;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of("limits.backlog", "1MiB"));
    browser = new Browser();
  }

  @BeforeEach
  void discardLog() {
    browser.openPage("about:blank");
    browser.blockRequests();
    var _ = browser.readLog();
  }

  @AfterAll
  void stopCluster() {
    try (ScriptedCluster _ = cluster) {
      browser.close();
    }
  }

  /** Runs last, because leaders move for some time after the restart. */
  @Test
  @Order(Integer.MAX_VALUE)
  void overviewShowsLoadAndTheLossOfANode() {
    openPage(cluster.nodes.getNode(1), "");
    browser.waitForText("#health", "Healthy");
    waitUntil(
        "the hot key and a rate are shown",
        () -> {
          IntStream.range(0, 200)
              .forEach(
                  _ -> {
                    var _ = cluster.submitScript("hot", INCREMENT.toStep());
                  });
          cluster.runScript("hot", EMIT.with("note"));
          return browser.getText("#hot-keys").contains("script hot")
              && browser.getText(".chart strong").matches("[1-9].*");
        });
    browser.waitForText("#subscriptions", "notes declared");
    browser.waitForText("#services", "remote", "short-window");
    browser.waitForText("#partitions", "Timer lag", "0 ms");
    assertThat(browser.readLog()).isEmpty();

    cluster.nodes.getNode(3).kill();
    try {
      browser.waitForText("#nodes tbody tr:last-child", "unreachable");
      browser.waitForText("#health", "Unreachable nodes: 1");
      cluster.nodes.getNode(2).kill();
      browser.waitForText("#health", "Unreachable nodes: 2");
    } finally {
      cluster.nodes.start();
    }
    browser.waitForText("#health", "Healthy");
  }

  /** Runs late, because leaders move for some time after the pause. */
  @Test
  @Order(Integer.MAX_VALUE - 1)
  void overviewIsNotHealthyWhileItsNodeHangs() {
    openPage(cluster.nodes.getNode(1), "");
    browser.waitForText("#health", "Healthy");

    cluster.nodes.getNode(1).pause();
    try {
      browser.waitForText("#health", "Health unknown");
      assertThat(browser.getText("#health")).doesNotContain("Healthy");
    } finally {
      cluster.nodes.getNode(1).resume();
    }
    browser.waitForText("#health", "Healthy");
  }

  @Test
  void keysPageSearchesByAttribute() {
    cluster.runScript("searched " + MARKUP, Step.Action.SET_CARRIER.with("Smith and Sons"));
    openPage(cluster.nodes.getNode(1), "#keys?type=script");

    browser.submitText("where", "carrier = \"Smith and Sons\"");
    browser.waitForText("#keys", "Matching keys: 1", "searched " + MARKUP);
    cluster.runScript("searched later", Step.Action.SET_CARRIER.with("Smith and Sons"));
    browser.waitForText("#keys", "Matching keys: 2");
    browser.submitText("where", "!");
    browser.waitForText("#keys", "the filter is invalid");
  }

  @Test
  void keysPageKeepsItsRowsAfterAFailureAndBack() {
    IntStream.range(0, 150)
        .mapToObj(
            index -> cluster.submitScript("paged-" + index, Step.Action.SET_CARRIER.with("paged")))
        .toList()
        .forEach(Conditions::awaitResult);
    openPage(cluster.nodes.getNode(1), "#keys?type=script&where=carrier%3Dpaged");
    browser.waitForText("#keys", "Show more");
    browser.blockRequests("*/v1/keys/*");
    browser.pressElement("//button[.='Show more']");
    browser.waitForText("#keys", "did not answer", "Show more");
    browser.blockRequests();
    waitUntil(
        "all rows are shown",
        () ->
            Boolean.TRUE.equals(
                browser.driver.executeScript(
                    """
        const button = document.querySelector("#keys > button");
        button.hidden || button.click();
        return button.hidden;""")));

    browser.pressElement("//*[@id='keys']//tr[150]//a");
    browser.waitForText("h1", "paged-");
    browser.driver.navigate().back();

    browser.waitForScript("document.querySelectorAll('#keys tbody tr').length === 150");
  }

  @Test
  void pageRecoversFromAFailedStart() {
    browser.blockRequests("*/v1/application");
    try {
      openPage(cluster.nodes.getNode(1), "");
      browser.waitForText("main", "did not answer");
    } finally {
      browser.blockRequests();
    }
    browser.waitForText("#health", "Cluster");
  }

  /** The page has a clock of its own, so that the taps' distance does not depend on the machine. */
  @Test
  void tapOnAButtonThatHasJustMovedIsIgnored() {
    openPage(cluster.nodes.getNode(1), "#key?type=script&key=.");
    browser.waitForText("main", "a browser cannot request");
    browser.driver.executeAsyncScript(
        """
        Promise.all(["commands", "failures", "elements"].map((name) => import(`/console/${name}.js`))).then(([commands, failures, elements]) => {
          window.time = 0;
          performance.now = () => time;
          Object.defineProperty(Event.prototype, "timeStamp", { get: () => time });
          const [table, outcomeText] = [elements.createBox(""), commands.createOutcomeText()];
          document.querySelector("main").replaceChildren(table, outcomeText);
          window.showRows = (...keys) => elements.setContent(table, failures.createFailureTable(
            keys.map((key) => ({ key_type: "script", key, invocation_id: 1, error: "" })), "",
            (letter) => commands.createDeadLetterButtons(letter, outcomeText)));
          showRows("row-1", "row-2");
        }).then(arguments[0]);
        """);
    Rectangle target = browser.driver.findElement(By.xpath("//button[.='Redrive']")).getRect();

    browser.driver.executeScript("time = 5000");
    browser.tapCenter(target);
    browser.waitForText("#outcome", "Redrive of row-1");
    browser.driver.executeScript("showRows('row-2')");
    browser.driver.executeScript("time = 5700");
    browser.tapCenter(target);
    browser.waitForText("#outcome", "has just moved");
    browser.driver.executeScript("time = 8000");
    browser.tapCenter(target);
    browser.waitForText("#outcome", "Redrive of row-2");
  }

  @Test
  void serviceStateFollowsTheRecentAttemptsOfOtherNodes() {
    LocalNode leader = cluster.findLeader("caller");
    openPage(cluster.nodes.getNode(leader.getId() % 3 + 1), "");
    browser.waitForText("#services", "remote idle", "short-window idle");

    cluster.runScript("caller", CALL.with("request"));
    browser.waitForText("#services", "remote answering", "short-window idle");

    cluster.service.makeUnavailable("outage");
    var call = cluster.submitScript("caller", CALL.with("outage"));
    browser.waitForText("#services", "remote retrying");
    browser.waitForText("#health", "Failing services: 1");
    cluster.service.makeAvailable("outage");
    assertThat(ScriptedCluster.awaitReply(call)).containsExactly("re: outage");
    browser.waitForText("#health", "Healthy");
  }

  @Test
  void timelineShowsEffectsAndKeepsMarkupAsText() {
    cluster.runScript(MARKUP, INCREMENT.toStep());
    cluster.runScript(
        MARKUP,
        INCREMENT.toStep(),
        PUT_ENTRY.with("entry", MARKUP),
        SET_TIMER.with("reminder", "PT2H"),
        EMIT.with(MARKUP),
        CALL.with("request"));

    openKey(MARKUP);

    browser.waitForText("h1", MARKUP);
    browser.waitForText("#state", "count 2");
    browser.waitForText("#timers", "reminder");
    browser.waitForText(
        ".timeline li",
        "Calls call to remote, id",
        "count 1 2",
        "entries[entry] \"" + MARKUP + "\"",
        "Timers reminder due",
        "Emits notes \"" + MARKUP + "\"");
    assertThat(browser.getText(".timeline del")).isEqualTo("1");
    assertThat(browser.driver.findElements(By.cssSelector("main img"))).isEmpty();
    assertThat(browser.readLog()).isEmpty();
  }

  @Test
  void timelineLoadsOlderRecords() {
    IntStream.range(0, 30).forEach(_ -> cluster.runScript("long", INCREMENT.toStep()));
    openKey("long");

    browser.clickElement("//button[.='Load older']");

    browser.waitForText("#timeline", "No older records.");
    assertThat(browser.driver.findElements(By.cssSelector(".timeline li"))).hasSize(30);
  }

  @Test
  void differencesNameChangedFieldsAndKeepLongNumbers() {
    openPage(cluster.nodes.getNode(1), "");

    Object text =
        browser.driver.executeAsyncScript(
            """
            const [json, resolve] = arguments;
            Promise.all([import("/console/api.js"), import("/console/record.js")]).then(([api, record]) =>
              resolve(record.createRecordItem(api.parseJson(json)).querySelector("dd").textContent));
            """,
            """
            {"invocation_id": 1, "time": "", "input": {"type": "message"}, "calls": [], "emits": [],
             "timer_changes": [], "messages": [], "state_changes": [{"operation": "set_value", "name": "a",
             "previous_value": {"same": [1], "b": {"id": 9007199254740992}},
             "value": {"same": [1], "b": {"id": 9007199254740993}}}]}
            """);

    assertThat(text).isEqualTo("a.b.id 9007199254740992 9007199254740993");
  }

  @Test
  void pausedKeysAreRetriedAndSkipped() throws IOException {
    for (String key : List.of("retried", "skipped")) {
      var _ =
          cluster.submitScript(
              key, FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile(key)), RECORD.with("done"));
      cluster.waitUntilPaused(key);
    }
    openPage(cluster.nodes.getNode(2), "#failures");
    browser.waitForText("#paused-keys", "retried", "skipped", "scripted failure");

    cluster.createSignalFile("retried");
    browser.clickElement("//tr[.//code='retried']//button[.='Retry']");
    waitUntil("the row is gone", () -> !browser.getText("#paused-keys").contains("retried"));
    browser.clickElement("//tr[.//code='skipped']//button[.='Skip']");
    browser.driver.switchTo().alert().accept();

    browser.waitForText("#paused-keys", "No key is paused.");
    browser.waitForText("#dead-letters", "skipped");
    waitUntil("the retry commits", () -> cluster.readHistory("retried").equals(List.of("done")));
    assertThat(cluster.readHistory("skipped")).isEmpty();

    cluster.createSignalFile("skipped");
    browser.clickElement("//tr[.//code='skipped']//button[.='Redrive']");
    waitUntil("the redrive commits", () -> cluster.readHistory("skipped").equals(List.of("done")));
    assertThat(browser.readLog()).isEmpty();
  }

  /** The outcome of the first click, and then the removal of its row, can move the other rows. */
  @Test
  void repeatedClickOnRetryResumesNoOtherKey() {
    List<String> keys = List.of("first", "second", "third", "fourth", "fifth");
    keys.forEach(key -> Conditions.awaitResult(cluster.admin.pauseKey("script", key)));
    openPage(cluster.nodes.getNode(1), "#failures");
    browser.waitForText("#paused-keys", keys.toArray(String[]::new));
    String row = "#paused-keys tbody tr:nth-child(3)";
    String clickedKey = browser.getText(row + " code");

    new Actions(browser.driver)
        .click(browser.driver.findElement(By.cssSelector(row + " button")))
        .perform();
    browser.waitForText("#outcome", "is committed");
    new Actions(browser.driver).click().perform();
    waitUntil("the row is gone", () -> !browser.getText("#paused-keys").contains(clickedKey));
    new Actions(browser.driver)
        .pause(Duration.ofSeconds(1))
        .click()
        .pause(Duration.ofSeconds(1))
        .perform();

    List<String> resumedKeys = keys.stream().filter(key -> !cluster.readKey(key).paused()).toList();
    keys.forEach(key -> Conditions.awaitResult(cluster.admin.retryKey("script", key)));
    assertThat(resumedKeys).containsExactly(clickedKey);
  }

  @Test
  void overviewIsNotHealthyWhileAPartitionRefusesInput() {
    cluster.service.makeUnavailable("large");
    // The event, the intent and the queued call each hold the request, and exceed the quota.
    var call = cluster.submitScript("large", CALL.with("large " + "x".repeat(400_000)));
    try {
      openPage(cluster.nodes.getNode(1), "");
      browser.waitForText("#health", "Partitions that refuse input: 1");
      assertThat(browser.getText("#health")).doesNotContain("Healthy");
      browser.waitForText("#partitions", "quota");
    } finally {
      cluster.service.makeAvailable("large");
      ScriptedCluster.awaitReply(call);
    }
    browser.waitForText("#health", "Healthy");
  }

  @Test
  void callsOfAPausedKeyAreShownAndAbandoned() {
    var _ =
        cluster.submitScript(
            "held", CALL.with("4712"), FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("never")));
    long invocationId = cluster.waitUntilPaused("held").openInvocationId();
    openKey("held");
    browser.waitForText("#open-invocation", "FAIL_UNTIL_FILE_EXISTS", "to remote", "re: 4712");
    openPage(cluster.nodes.getNode(1), "#failures");
    browser.pressElement("//tr[.//code='held']//button[.='Skip']");
    browser.driver.switchTo().alert().accept();
    browser.pressElement("//*[@id='outcome']/a");
    assertThat(browser.readLog()).singleElement().asString().contains("a status of 409");
    browser.waitForText("#open-invocation", "4712");

    browser.clickElement("//button[.='Skip and abandon calls']");
    browser.driver.switchTo().alert().accept();

    waitUntil("the skip commits", () -> cluster.listDeadLetters("held").size() == 1);
    Conditions.awaitResult(cluster.admin.discardDeadLetter("script", "held", invocationId));
    assertThat(browser.readLog()).isEmpty();
  }

  @Test
  void openCallIsStoppedAndResolved() {
    cluster.service.makeUnavailable("4711");
    var call = cluster.submitScript("stopped", CALL.with("4711"));
    openKey("stopped");
    browser.waitForText("#open-calls", "remote", "4711", "HTTP status 503");

    browser.clickElement("//button[.='Stop']");
    browser.driver.switchTo().alert().accept();
    browser.waitForText("#open-calls", "unresolved");
    openPage(cluster.nodes.getNode(2), "#failures?contains=another");
    browser.waitForText("#open-calls", "Nothing matches.");
    openPage(cluster.nodes.getNode(2), "#failures?contains=stopped");
    browser.clickElement("//tr[.//code='stopped']//button[.='Resolve']");
    browser.driver.findElement(By.name("response")).sendKeys("held");
    browser.blockRequests("*/resolve");
    browser.clickElement("//dialog//button[.='Resolve']");
    browser.waitForText("dialog", "did not answer");
    browser.blockRequests();
    var _ = browser.readLog();
    browser.clickElement("//dialog//button[.='Resolve']");

    assertThat(ScriptedCluster.awaitReply(call)).containsExactly("held");
    assertThat(browser.readLog()).isEmpty();
  }

  @Test
  void unknownOutcomeIsResolved() {
    cluster.service.makeUnavailable("4713");
    var call = cluster.submitScript("unknown", CALL_AT_MOST_ONCE.with("4713"));
    cluster.waitUntilPaused("unknown");
    openKey("unknown");

    browser.clickElement("//button[.='Resolve']");
    browser.waitForText("dialog", cluster.service.getAttempts("4713").getFirst().callId());
    browser.driver.findElement(By.name("response")).sendKeys("sent");
    browser.clickElement("//dialog//button[.='Resolve']");

    assertThat(ScriptedCluster.awaitReply(call)).containsExactly("sent");
    assertThat(browser.readLog()).isEmpty();
  }

  /** One test, because the letters take the most time. */
  @Test
  void manyDeadLettersAreManageable() throws IOException {
    String signalFile = cluster.getSignalFile("letters");
    IntStream.range(0, 130)
        .mapToObj(
            index ->
                cluster.submitScript(
                    "letter-" + index,
                    FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(signalFile),
                    INCREMENT.toStep()))
        .toList()
        .forEach(Conditions::awaitResult);
    cluster.createSignalFile("letters");
    try {
      openPage(cluster.nodes.getNode(1), "");
      browser.waitForText("#health", "Dead letters: 130");
      checkPagingAndBack();
      checkFilterAndNarrowWindow();
      checkRedriveByKeyboard();
      checkCommandsOnKeyPages();
    } finally {
      Conditions.awaitResult(cluster.admin.discardDeadLetters("", ""));
    }
  }

  private void checkPagingAndBack() {
    browser.pressElement("//nav/a[.='Failures']");
    browser.waitForText("#dead-letters", "1 to 100 of 130");
    browser.pressElement("//*[@id='dead-letters']//button[.='Next']");
    browser.waitForText("#dead-letters", "101 to 130 of 130");
    assertThat(browser.driver.findElements(By.cssSelector(LETTER_ROWS))).hasSize(30);

    browser.driver.executeScript(
        """
        // Otherwise a refresh can change the position.
        document.body.style.overflowAnchor = "none";
        scrollTo(0, 300);
        document.querySelector(arguments[0]).click();
        """,
        LETTER_ROWS + " a");
    browser.waitForText("h1", "letter-");
    browser.driver.navigate().back();
    browser.waitForText("#dead-letters", "101 to 130 of 130");
    browser.waitForScript("scrollY === 300");
  }

  private void checkFilterAndNarrowWindow() {
    browser.submitText("contains", " letter-12 ");
    browser.waitForText("#dead-letters h2", "Dead letters 11");

    browser.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      browser.waitForScript(
          """
          innerWidth === 390 && document.documentElement.scrollWidth <= 390
            && [...document.querySelectorAll("#dead-letters td")].every((cell) => {
              const { width, right } = cell.getBoundingClientRect();
              return width > 250 && right <= 390;
            })""");
    } finally {
      browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  private void checkRedriveByKeyboard() {
    String nextKey = browser.getText(LETTER_ROWS + ":nth-child(4) code");

    browser.pressElement("//*[@id='dead-letters']//tbody/tr[3]//button[.='Redrive']");

    browser.waitForText("#dead-letters h2", "Dead letters 10");
    assertThat(browser.driver.switchTo().activeElement().findElement(By.tagName("code")).getText())
        .isEqualTo(nextKey);
  }

  private void checkCommandsOnKeyPages() {
    openPage(cluster.nodes.getNode(1), "#key?type=script&key=letter-1");
    browser.pressElement("//button[.='Discard']");
    browser.driver.switchTo().alert().accept();
    browser.waitForText("#timeline", "since redriven or discarded");
    assertThat(browser.getText("#dead-letters")).isEmpty();

    openPage(cluster.nodes.getNode(1), "#key?type=script&key=letter-2");
    // The timeline does not move under the pointer.
    new Actions(browser.driver).moveToLocation(0, 0).perform();
    browser.waitForText("#timeline", "scripted terminal failure");
    browser.pressElement("//button[.='Redrive']");
    browser.waitForText("#state", "count 1");
    browser.waitForText(".timeline li", "State count 1");
  }

  /** Uses a table that no refresh can move, on a page that polls nothing. */
  @Test
  void clickAfterWheelScrollingIsAccepted() {
    openPage(cluster.nodes.getNode(1), "#key?type=script&key=.");
    browser.waitForText("main", "a browser cannot request");
    browser.driver.executeAsyncScript(
        """
        Promise.all([import("/console/commands.js"), import("/console/failures.js")]).then(([commands, failures]) => {
          const outcomeText = commands.createOutcomeText();
          const letters = Array.from({ length: 80 }, (_, index) => ({ key_type: "script", key: `row-${index}`, invocation_id: 1, error: "" }));
          document.querySelector("main").replaceChildren(outcomeText,
            failures.createFailureTable(letters, "", (letter) => commands.createDeadLetterButtons(letter, outcomeText)));
        }).then(arguments[0]);
        """);
    List<WebElement> buttons = browser.driver.findElements(By.xpath("//button[.='Redrive']"));
    WebElement firstButton = buttons.getFirst();
    int distance = buttons.get(3).getRect().y - firstButton.getRect().y;

    new Actions(browser.driver)
        .moveToElement(firstButton)
        .scrollFromOrigin(WheelInput.ScrollOrigin.fromElement(firstButton), 0, distance)
        .perform();
    browser.waitForScript("Math.round(scrollY) === " + distance);
    // Scroll events precede a frame's callbacks.
    browser.driver.executeAsyncScript("requestAnimationFrame(arguments[0])");
    new Actions(browser.driver).click().perform();

    browser.waitForText("#outcome", "Redrive of row-3");
  }

  @Test
  void searchFindsPastedKeyOfAnyTypeAndShowsItsMap() {
    cluster.runScript(
        "mapped",
        IntStream.range(0, 101)
            .mapToObj(index -> PUT_ENTRY.with("entry-%03d".formatted(index), "value " + index))
            .toArray(Step[]::new));
    openPage(cluster.nodes.getNode(1), "#keys");
    browser.waitForText("#search", "Any type");

    browser.submitText("key", " mapped ");

    browser.waitForText("#maps", "entries", "entry-099 \"value 99\"");
    assertThat(browser.driver.getTitle()).startsWith("mapped (script)");
    browser.pressElement("//*[@id='maps']//button[.='Show more']");
    browser.waitForText("#maps", "entry-000", "entry-100");

    openKey("absent");
    browser.waitForText("main", "No such key");
    openPage(cluster.nodes.getNode(1), "#search?key=absent");
    browser.waitForText("#matches", "No such key.");
  }

  @Test
  void invalidKeysAreExplained() {
    openPage(cluster.nodes.getNode(1), "#key?type=truck&key=1");
    browser.waitForText("main", "unknown key type 'truck'");

    openKey(".");
    browser.waitForText("main", "a browser cannot request the key '.'");
  }

  @Test
  void policyForbidsMarkupFromStrings() {
    openPage(cluster.nodes.getNode(1), "");

    assertThat(
            browser.driver.executeScript(
                "try { document.body.innerHTML = '<b></b>'; } catch (error) { return error.message; }"))
        .asString()
        .contains("TrustedHTML");
  }

  private void openKey(String key) {
    openPage(cluster.nodes.getNode(1), "");
    browser.waitForText("#search", "Open");
    browser.clickElement("//option[.='script']");
    browser.submitText("key", key);
  }

  private void openPage(LocalNode node, String fragment) {
    browser.openPage(node.getHttpUrl().resolve("/") + fragment);
  }
}
