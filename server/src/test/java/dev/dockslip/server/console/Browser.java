package dev.dockslip.server.console;

import static dev.dockslip.server.Conditions.waitUntil;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.Point;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.PointerInput;
import org.openqa.selenium.interactions.Sequence;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Selenium is given the paths of both programs, so it downloads nothing. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;

  Browser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium", "chromium-browser", "google-chrome"))
            .addArguments(
                "--headless",
                "--window-size=1280,1000",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    // A test cluster's certificates come from its own authority.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  /** Loads {@code url} anew, even if only its fragment differs from the current one. */
  void openPage(String url) {
    driver.get("about:blank");
    driver.get(url);
  }

  /** Returns the visible text of the first match, with single spaces, or "" if there is none. */
  String getText(String selector) {
    return (String)
        driver.executeScript(
            """
            const element = document.querySelector(arguments[0]);
            return element?.checkVisibility() ? element.innerText.replace(/\\s+/g, " ") : "";
            """,
            selector);
  }

  void waitForText(String selector, String... fragments) {
    try {
      waitUntil(
          selector + " contains " + Arrays.toString(fragments),
          () -> Stream.of(fragments).allMatch(getText(selector)::contains));
    } catch (AssertionError timeout) {
      throw new AssertionError(
          "%s; page: %s; log: %s".formatted(timeout.getMessage(), getText("body"), readLog()),
          timeout);
    }
  }

  void waitForScript(String expression) {
    waitUntil(expression, () -> Boolean.TRUE.equals(driver.executeScript("return " + expression)));
  }

  void clickElement(String xpath) {
    useElement(xpath, WebElement::click);
  }

  /** Focuses the element and presses Enter, which works wherever a refresh moves it. */
  void pressElement(String xpath) {
    useElement(xpath, element -> element.sendKeys(Keys.ENTER));
  }

  /** Waits until the element exists. A refresh may replace it between lookup and action. */
  private void useElement(String xpath, Consumer<WebElement> action) {
    waitUntil(
        xpath + " is used",
        () -> {
          try {
            action.accept(driver.findElement(By.xpath(xpath)));
            return true;
          } catch (NoSuchElementException | StaleElementReferenceException _) {
            return false;
          }
        });
  }

  void tapCenter(Rectangle target) {
    PointerInput finger = new PointerInput(PointerInput.Kind.TOUCH, "finger");
    Point center = target.getPoint().moveBy(target.width / 2, target.height / 2);
    driver.perform(
        List.of(
            new Sequence(finger, 0)
                .addAction(
                    finger.createPointerMove(Duration.ZERO, PointerInput.Origin.viewport(), center))
                .addAction(finger.createPointerDown(0))
                .addAction(finger.createPointerUp(0))));
  }

  /** Fails the requests that match one of {@code urlPatterns}, and no others. */
  void blockRequests(String... urlPatterns) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of(urlPatterns)));
  }

  void submitText(String inputName, String text) {
    driver.findElement(By.name(inputName)).clear();
    driver.findElement(By.name(inputName)).sendKeys(text + "\n");
  }

  /**
   * Returns the script errors, policy violations and failed requests since the previous call.
   * Status 428 is the expected answer to a command's first request.
   */
  List<String> readLog() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("a status of 428"))
        .toList();
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File findProgram(String... names) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .flatMap(directory -> Stream.of(names).map(name -> Path.of(directory, name)))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "expected %s on PATH (apt-get install chromium chromium-driver)"
                        .formatted(names[0])))
        .toFile();
  }
}
