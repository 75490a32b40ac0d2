package dev.troth.cli.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.security.auth.module.UnixSystem;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.NoSuchElementException;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium. Each action and assertion retries until the page allows it. */
final class Browser implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    private final ChromeDriver driver;

    private Browser(ChromeDriver driver) {
        this.driver = driver;
    }

    /** Skips the calling test if Chromium or its driver is not on PATH. Selenium would otherwise download them. */
    static Browser start() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findExecutable("chromium"))
                .addArguments(
                        "--headless",
                        "--window-size=1440,1600",
                        "--disable-gpu",
                        "--disable-dev-shm-usage",
                        "--disable-background-networking",
                        "--disable-component-update");
        options.setAcceptInsecureCerts(true);
        if (new UnixSystem().getUid() == 0) {
            // Chromium's sandbox does not start as root.
            options.addArguments("--no-sandbox");
        }
        ChromeDriverService service = new ChromeDriverService.Builder()
                .usingDriverExecutable(findExecutable("chromedriver"))
                .build();
        return new Browser(new ChromeDriver(service, options));
    }

    /** Loads {@code url} as a new document, even if only its fragment differs from the current one. */
    void loadPage(String url) {
        driver.get("about:blank");
        driver.get(url);
    }

    void setWindowWidth(int widthPixels) {
        driver.manage()
                .window()
                .setSize(new Dimension(widthPixels, driver.manage().window().getSize().height));
    }

    void setFragment(String fragment) {
        runScript("location.hash = args[0]", fragment);
    }

    void fillField(String selector, String text) {
        retryUntilPassing(() -> {
            WebElement field = driver.findElement(By.cssSelector(selector));
            field.clear();
            field.sendKeys(text);
        });
    }

    /** Clicks the link or button with this text. */
    void clickControl(String text) {
        By control = By.xpath("(//a | //button)[normalize-space() = '" + text + "']");
        retryUntilPassing(() -> driver.findElement(control).click());
    }

    /** Clicks twice at the element's position. {@code secondClickCount} is 2 for a double-click, and 1 for a slower one. */
    void clickElementTwice(String selector, int secondClickCount, Runnable betweenClicks) {
        waitForElementCount(selector, 1);
        List<?> point = (List<?>) runScript("""
                const element = document.querySelector(args[0]);
                element.scrollIntoView({ block: 'nearest' });
                const { x, y, width, height } = element.getBoundingClientRect();
                return [x + width / 2, y + height / 2];""", selector);
        dispatchClick(point, 1);
        betweenClicks.run();
        dispatchClick(point, secondClickCount);
    }

    private void dispatchClick(List<?> point, int clickCount) {
        for (String type : List.of("mousePressed", "mouseReleased")) {
            driver.executeCdpCommand(
                    "Input.dispatchMouseEvent",
                    Map.of(
                            "type",
                            type,
                            "x",
                            point.get(0),
                            "y",
                            point.get(1),
                            "button",
                            "left",
                            "clickCount",
                            clickCount));
        }
    }

    /** Types into the focused element. */
    void pressKeys(CharSequence... keys) {
        new Actions(driver).sendKeys(keys).perform();
    }

    /** Compares the element's visible text, with each run of white space as one space. */
    void waitForText(String selector, String... expectedParts) {
        retryUntilPassing(() ->
                assertThat(readText(selector)).as("the text of %s", selector).contains(expectedParts));
    }

    void waitForNoText(String selector, String... unexpectedParts) {
        retryUntilPassing(() ->
                assertThat(readText(selector)).as("the text of %s", selector).doesNotContain(unexpectedParts));
    }

    /** Until the next page load, runs {@code statements} on each parsed response, {@code json}, before the page gets it. */
    void editResponses(String statements, Object... arguments) {
        runScript("""
                const fetchResponse = fetch;
                window.fetch = async (path, options) => {
                  const response = await fetchResponse(path, options);
                  const json = await response.json();
                  %s
                  return Response.json(json, { status: response.status });
                };""".formatted(statements), arguments);
    }

    /** Until the next page load, fails each request whose path ends with {@code pathSuffix}, without sending it. */
    void failRequests(String pathSuffix) {
        runScript("""
                const fetchResponse = fetch;
                window.fetch = (path, options) =>
                  path.endsWith(args[0]) ? Promise.reject(new TypeError()) : fetchResponse(path, options);""", pathSuffix);
    }

    void waitForElementCount(String selector, int expectedCount) {
        retryUntilPassing(() -> assertThat(driver.findElements(By.cssSelector(selector)))
                .as("the elements of %s", selector)
                .hasSize(expectedCount));
    }

    /** Runs {@code body} as an async function of the array {@code args}, and returns its result. */
    Object runScript(String body, Object... arguments) {
        return driver.executeScript("return (async (args) => {" + body + "})([...arguments])", arguments);
    }

    /** Returns the exceptions and policy violations logged since the last call. Failed requests are omitted. */
    List<String> drainErrors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.contains("Failed to load resource"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private String readText(String selector) {
        return driver.findElement(By.cssSelector(selector)).getText().replaceAll("\\s+", " ");
    }

    private static void retryUntilPassing(Runnable attempt) {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (true) {
            try {
                attempt.run();
                return;
            } catch (AssertionError
                    | ElementNotInteractableException
                    | NoSuchElementException
                    | StaleElementReferenceException e) {
                if (Instant.now().isAfter(deadline)) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private static File findExecutable(String name) {
        return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> Path.of(directory, name))
                .filter(Files::isExecutable)
                .map(Path::toFile)
                .findFirst()
                .orElseGet(() -> {
                    String message = "Skipping the console's browser tests: " + name
                            + " is not on PATH. On Debian: apt-get install chromium chromium-driver";
                    // Maven reports how many tests were skipped, but not why.
                    System.err.println(message);
                    return abort(message);
                });
    }
}
