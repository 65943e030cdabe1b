package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.openqa.selenium.By;
import org.openqa.selenium.ElementNotInteractableException;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.StaleElementReferenceException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.Select;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Debian's Chromium, headless. Every step waits for the page, which redraws as answers arrive. */
public final class Browser implements AutoCloseable {
  private static final Path SCREENSHOTS = Path.of("target", "screenshots");

  public final ChromeDriver driver;
  private final Path downloads;

  public Browser(Path folder) throws IOException {
    downloads = Files.createDirectories(folder.resolve("downloads"));
    var options =
        new ChromeOptions()
            .setBinary("/usr/bin/chromium")
            .addArguments(
                "--headless=new",
                "--disable-dev-shm-usage",
                "--disable-background-networking",
                "--disable-component-update",
                "--hide-scrollbars")
            .setExperimentalOption(
                "prefs",
                Map.of(
                    "download.default_directory",
                    downloads.toString(),
                    // Or it asks before a second download that follows no click.
                    "profile.default_content_setting_values.automatic_downloads",
                    1));
    // Chromium's sandbox can't start as root, nor in most containers.
    options.addArguments("--no-sandbox");
    // The API's tests verify the certificate; Chromium has no option to trust one authority's file.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(new File("/usr/bin/chromedriver"))
                .build(),
            options);
    resize(1440, 1000);
  }

  public void resize(int width, int height) {
    driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", false));
  }

  /** Adds this much to every request. */
  public void delay(Duration latency) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand(
        "Network.emulateNetworkConditions",
        Map.of(
            "offline",
            false,
            "latency",
            latency.toMillis(),
            "downloadThroughput",
            -1,
            "uploadThroughput",
            -1));
  }

  /** Until a reload, each request waits a random time of up to this long, so answers overtake. */
  void jitter(long seed, int millis) {
    driver.executeScript(
        """
      let [seed, most] = arguments;
      const send = XMLHttpRequest.prototype.send;
      XMLHttpRequest.prototype.send = function (body) {
        seed = (seed * 48271 + 11) % 2147483647;
        const timer = setTimeout(() => send.call(this, body), seed % most);
        const abort = this.abort;
        this.abort = () => {
          clearTimeout(timer);
          if (this.readyState === 1) this.dispatchEvent(new Event('loadend'));
          abort.call(this);
        };
      };
      """,
        seed, millis);
  }

  /** Until the next call or a reload, requests whose addresses match this expression hang. */
  void stall(String addresses) {
    stall(addresses, "");
  }

  void stall(String addresses, String methods) {
    driver.executeScript(
        """
      const wrapped = window.stalled;
      window.stalled?.held.forEach(send => send());
      window.stalled = {addresses: new RegExp(arguments[0]), methods: new RegExp(arguments[1]), held: new Set()};
      if (wrapped) return;
      const {open, send} = XMLHttpRequest.prototype;
      XMLHttpRequest.prototype.open = function (method, address) {
        Object.assign(this, {method, address});
        open.call(this, method, address);
      };
      XMLHttpRequest.prototype.send = function (body) {
        const {addresses, methods, held} = window.stalled;
        const go = () => {
          delete this.abort;
          send.call(this, body);
        };
        if (!addresses.test(this.address) || !methods.test(this.method)) return go();
        held.add(go);
        this.abort = () => held.delete(go) && this.dispatchEvent(new Event('loadend'));
      };
      """,
        addresses,
        methods);
  }

  void unstall() {
    stall("^$");
  }

  /** Leaves the page, and all that its tab remembers. */
  public void forget() {
    driver.executeScript("sessionStorage.clear()");
    driver.get("about:blank");
  }

  /** Takes the offer of another gateway, and goes on in the tab that it opens. */
  public void continueAt(String origin) {
    String first = driver.getWindowHandle();
    click("#trouble button", URI.create(origin).getAuthority());
    shows("#sign-in", "goes on at");
    String next =
        driver.getWindowHandles().stream()
            .filter(tab -> !tab.equals(first))
            .findAny()
            .orElseThrow();
    driver.close();
    driver.switchTo().window(next);
  }

  /** Whether the page would have the browser ask before its tab closes. */
  public boolean asksBeforeClosing() {
    return driver
        .executeScript("return dispatchEvent(new Event('beforeunload', {cancelable: true}))")
        .equals(false);
  }

  /** Fails the requests whose addresses match, in place of those blocked before. */
  public void block(String... patterns) {
    driver.executeCdpCommand("Network.enable", Map.of());
    driver.executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of(patterns)));
  }

  /** The next change is carried out, and the page never hears of it. */
  public void loseNextAnswer() {
    driver.executeScript(
        """
      const open = XMLHttpRequest.prototype.open;
      XMLHttpRequest.prototype.open = function (method, address) {
        if (method !== 'GET' && !address.includes('presence')) {
          XMLHttpRequest.prototype.open = open;
          this.addEventListener('readystatechange', () => this.readyState === 2 && this.abort());
        }
        open.call(this, method, address);
      };
      """);
  }

  /** The next change is sent twice, as by a browser whose connection drops before the answer. */
  void resendNextChange() {
    driver.executeScript(
        """
      const {open, send, setRequestHeader} = XMLHttpRequest.prototype;
      XMLHttpRequest.prototype.open = function (method, address) {
        open.call(this, method, address);
        if (method === 'GET' || address.includes('presence')) return;
        XMLHttpRequest.prototype.open = open;
        const first = new XMLHttpRequest();
        first.open(method, address);
        this.setRequestHeader = (...header) => [first, this].forEach(each => setRequestHeader.apply(each, header));
        this.send = body => {
          first.onloadend = () => send.call(this, body);
          first.send(body);
        };
      };
      """);
  }

  /** Until a reload, the gateway's answers seem to have other text wherever this matches. */
  void rewriteAnswers(String expression, String replacement) {
    driver.executeScript(
        """
      const [expression, replacement] = arguments;
      const text = Blob.prototype.text;
      Blob.prototype.text = function () {
        return text.call(this).then(json => json.replace(new RegExp(expression, 'g'), replacement));
      };
      """,
        expression,
        replacement);
  }

  /** Until a reload, the gateway's clock seems to show that year. */
  void skipToYear(int year) {
    rewriteAnswers("\"now\":\"[0-9]+", "\"now\":\"" + year);
  }

  /** Shortcuts, for {@link #press}. */
  public static String alt(String letters) {
    return Keys.chord(Keys.ALT, letters);
  }

  /** Sends keys to whatever has the focus. */
  public void press(CharSequence... keys) {
    press(() -> Duration.ZERO, keys);
  }

  void press(Supplier<Duration> pause, CharSequence... keys) {
    var actions = new Actions(driver);
    for (char key : String.join("", keys).toCharArray()) {
      if (key == Keys.ALT.charAt(0)) {
        actions.keyDown(Keys.ALT);
      } else if (key == Keys.NULL.charAt(0)) {
        actions.keyUp(Keys.ALT);
      } else {
        actions.sendKeys("" + key).pause(pause.get());
      }
    }
    actions.perform();
  }

  /** Waits until all of an element is on the screen, and nothing covers it. */
  public void sees(String css) {
    String script =
        """
      const box = arguments[0].getBoundingClientRect();
      return [box.top + 2, box.bottom - 2].every(
          y => arguments[0].contains(document.elementFromPoint(box.left + box.width / 2, y)));
      """;
    until(
        css,
        found -> !found.isEmpty() && driver.executeScript(script, found.getFirst()).equals(true));
  }

  public void holds(String css, String value) {
    until(css, found -> !found.isEmpty() && value.equals(found.getFirst().getDomProperty("value")));
  }

  public void confirm() {
    driver.switchTo().alert().accept();
  }

  /** Answers no to the page's question, and returns it. */
  String decline() {
    var question = driver.switchTo().alert();
    String text = question.getText();
    question.dismiss();
    return text;
  }

  void reload() {
    driver.navigate().refresh();
  }

  void prefer(String colors) {
    driver.executeCdpCommand(
        "Emulation.setEmulatedMedia",
        Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", colors))));
  }

  /** Opens a person's login link. */
  public void signIn(Http person, String name) {
    driver.get(person.origin() + "/#token=" + person.token());
    shows("#who", name);
  }

  private void until(String css, Predicate<List<WebElement>> condition) {
    new WebDriverWait(
            driver, Duration.ofSeconds(Integer.getInteger("patience", 120)), Duration.ofMillis(50))
        .ignoring(StaleElementReferenceException.class, ElementNotInteractableException.class)
        .withMessage(() -> css + " on a page that says: " + texts("body"))
        .until(_ -> condition.test(driver.findElements(By.cssSelector(css))));
  }

  /** Waits until an element holds all of these texts. */
  public void shows(String css, String... texts) {
    until(
        css,
        found ->
            found.stream()
                .map(WebElement::getText)
                .anyMatch(text -> List.of(texts).stream().allMatch(text::contains)));
  }

  /** Waits until the matching elements hold exactly these texts. */
  public void lists(String css, List<String> expected) {
    until(css, _ -> texts(css).equals(expected));
  }

  List<String> texts(String css) {
    String script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)";
    return ((List<?>) driver.executeScript(script, css)).stream().map(String::valueOf).toList();
  }

  public void click(String css) {
    click(css, "");
  }

  public void click(String css, String text) {
    until(
        css,
        found -> {
          var match = found.stream().filter(each -> each.getText().contains(text)).findFirst();
          match.ifPresent(WebElement::click);
          return match.isPresent();
        });
  }

  public void type(String css, CharSequence... keys) {
    until(css, found -> !found.isEmpty());
    WebElement input = driver.findElement(By.cssSelector(css));
    // As a person does. React doesn't see clear(), so a refresh would put the old text back.
    if (input.getDomProperty("type").matches("text|textarea|search|password")) {
      input.sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.BACK_SPACE);
    } else {
      input.clear();
    }
    input.sendKeys(keys);
  }

  public void choose(String css, String value) {
    until(
        css,
        found -> {
          found.forEach(select -> new Select(select).selectByValue(value));
          return !found.isEmpty();
        });
  }

  public String downloaded(String name) throws IOException {
    Path file = downloads.resolve(name);
    until("body", _ -> file.toFile().length() > 0);
    return Files.readString(file);
  }

  /** Script errors and breaches of the content security policy. A refused request is neither. */
  private List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  /** What axe-core finds against WCAG 2.1 A and AA. */
  private List<?> barriers() throws IOException {
    driver.executeScript(
        Files.readString(NodeTools.folder().resolve("node_modules/axe-core/axe.min.js")));
    return (List<?>)
        driver.executeAsyncScript(
            """
      axe.run({runOnly: ['wcag2a', 'wcag2aa', 'wcag21a', 'wcag21aa'], preload: false}).then(({violations}) =>
          arguments[0](violations.map(each => each.id + ' ' + each.nodes[0].html)));
      """);
  }

  public void checkSound() throws IOException {
    assertEquals(List.of(), errors());
    assertEquals(List.of(), texts("main img, main script, main b"), "text became markup");
    assertEquals(List.of(), barriers());
    assertEquals(
        false,
        driver.executeScript("return document.documentElement.scrollWidth > innerWidth"),
        "the page scrolls sideways");
    assertEquals(
        false,
        driver.executeScript(
            "return [...document.querySelectorAll('#record')].some(e => e.scrollWidth > e.clientWidth)"),
        "the record's panel is cut off");
  }

  public void screenshot(String name) {
    try {

      Files.write(
          Files.createDirectories(SCREENSHOTS).resolve(name + ".png"),
          driver.getScreenshotAs(OutputType.BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    driver.quit();
  }
}
