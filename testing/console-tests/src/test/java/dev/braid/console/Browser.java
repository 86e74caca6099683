package dev.braid.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. The page redraws every second, so it is read and clicked by script. */
final class Browser implements AutoCloseable {
  static final String DRIVER = "chromedriver";

  private static final Path PICTURES = Path.of("target", "screenshots");

  private final ChromeDriver driver;

  Browser(String url) {
    ChromeOptions options =
        new ChromeOptions()
            .addArguments("--headless=new", "--no-sandbox", "--disable-dev-shm-usage");
    options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "ALL"));
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Needs.OnPath.find(DRIVER).orElseThrow())
                .build(),
            options);
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 1560, "height", 1180, "deviceScaleFactor", 1.25, "mobile", false));
    driver.get(url);
  }

  List<String> texts(String selector) {
    String script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)";
    return ((List<?>) driver.executeScript(script, selector))
        .stream().map(String::valueOf).toList();
  }

  String text(String selector) {
    return String.join("\n", texts(selector));
  }

  void click(String selector) {
    driver.executeScript(
        "document.querySelector(arguments[0]).dispatchEvent(new MouseEvent('click'))", selector);
  }

  void clickLargestBundle() {
    driver.executeScript(
        """
        const size = (bundle) => bundle.__data__.lanes.length;
        const bundles = [...document.querySelectorAll("#braid .bundle")];
        bundles.sort((a, b) => size(b) - size(a))[0].dispatchEvent(new MouseEvent("click"));
        """);
  }

  /** From now on, the page gets the same answer whenever it asks for {@code path}. */
  void freeze(String path) {
    driver.executeScript(
        """
        const [path, real] = [arguments[0], window.fetch];
        const answer = await (await real(path)).text();
        window.fetch = async (url) => (url.startsWith(path) ? new Response(answer) : real(url));
        """,
        path);
  }

  void trace(String key, String subKey) {
    Map.of("key", key, "sub_key", subKey)
        .forEach(
            (name, value) -> {
              driver.findElement(By.name(name)).clear();
              driver.findElement(By.name(name)).sendKeys(value);
            });
    driver.findElement(By.cssSelector("#search button")).click();
  }

  void photograph(String name) throws IOException {
    Files.write(
        Files.createDirectories(PICTURES).resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  /** A request that failed is the page's to show; anything else is its own fault. */
  void assertNoErrors() {
    assertThat(driver.manage().logs().get(LogType.BROWSER).getAll())
        .filteredOn(entry -> entry.getLevel().equals(Level.SEVERE))
        .map(LogEntry::getMessage)
        .filteredOn(message -> !message.contains("/api/"))
        .isEmpty();
  }

  @Override
  public void close() throws IOException {
    try {
      photograph("last");
    } finally {
      driver.quit();
    }
  }
}
