package app.dunhollow.db.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.GroupState;
import app.dunhollow.db.InvitationOptions;
import app.dunhollow.db.SqlStatement;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.GlobalHistogramBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.support.ui.ExpectedConditions;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Uses the inspector page in headless Chromium. */
class InspectorTest extends ApiFixture {
  private static final String MARKUP = "<img src=x onerror=\"document.title='run'\">";

  private static ChromeDriver browser;

  @BeforeAll
  static void startBrowser() {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments(
                "--headless",
                "--window-size=1280,1100",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findProgram("chromedriver"))
                .build(),
            options);
  }

  @AfterEach
  void closePage() {
    browser.executeScript("sessionStorage.clear()");
    browser.get("about:blank");
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsDataAsTextOnlyWithTheToken() {
    group.forget(true);
    founder
        .createGroup(
            MARKUP,
            List.of("CREATE TABLE \"<b>\"\"\" (id INTEGER PRIMARY KEY NOT NULL, \"<i>\" TEXT)"))
        .execute("INSERT INTO \"<b>\"\"\" VALUES (?, ?)", Long.MAX_VALUE, MARKUP);
    browser.get(server.getLocalUrl());

    findVisible("#token").sendKeys("wrong", Keys.ENTER);
    waitForText("#refresh-error", "refused this token");
    assertThat(browser.getPageSource()).doesNotContain("onerror");
    findVisible("#token").sendKeys(TOKEN, Keys.ENTER);
    findVisible("#tables button").click();

    waitForText("#title", MARKUP);
    waitForText("#result", Long.MAX_VALUE + " " + MARKUP);
    assertThat(browser.findElements(By.cssSelector("img, b, i"))).isEmpty();
    findVisible("#sql").clear();
    findVisible("#sql").sendKeys("DELETE FROM \"<b>\"\"\"");
    findVisible("#query").click();
    findVisible("#sql-error");
    findVisible("#execute").click();
    waitForText("#sql-summary", "Changed rows: 1");
  }

  @Test
  void joinsWithTheScannedQrCodeAndShowsProgress() throws Exception {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    findVisible("#invite-form button").click();
    String invitation = scanQrCode(findVisible("#qr-code"));
    assertThat(browser.getCurrentUrl()).doesNotContain(TOKEN);
    browser.get(server.getLocalUrl() + SECOND + "/#token=" + TOKEN);
    String founderAddress = founder.getAddresses().get(0);
    founder.close();

    findVisible("#join-invitation").sendKeys("Join our household: " + invitation + ".", Keys.ENTER);
    waitForText("#join-progress", "Writes are refused");
    founder = Device.builder(directory.resolve("0")).listen(founderAddress).open();

    waitForText("#state", "WRITABLE");
    waitForText("#members", "writer (you)");
    waitForText("#tables", "notes");
    waitForText("#peers", founder.getId().substring(0, 10));
    waitForText("#peers", "device");
    founder.close();
    waitForText("#peers", "None.");
  }

  @Test
  void doubleClickWritesOnce() {
    group.execute("CREATE TABLE clicks (id TEXT PRIMARY KEY)");
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    findVisible("#sql").sendKeys("INSERT INTO clicks VALUES (uuid())");
    new Actions(browser).doubleClick(findVisible("#execute")).perform();
    waitForText("#sql-summary", "Changed rows: 1");
    submitQuery("SELECT * FROM clicks");
    waitForText("#sql-summary", "Showing");
    assertThat(group.query("SELECT * FROM clicks").rows()).hasSize(1);
  }

  @Test
  void lateResponseDoesNotReplaceANewerResult() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    browser.executeScript(
        """
        const send = window.fetch;
        window.fetch = async (url, options) => {
          const response = await send(url, options);
          if (options.body?.includes("older")) {
            const text = await response.text();
            response.text = () => new Promise((resolve) => (window.deliver = () => resolve(text)));
          }
          return response;
        };
        """);
    submitQuery("SELECT 'older'");
    createWait().until(driver -> browser.executeScript("return 'deliver' in window"));
    submitQuery("SELECT 'newer'");
    waitForText("#result", "newer");
    browser.executeAsyncScript("deliver(); setTimeout(arguments[0])");
    assertThat(findVisible("#result").getText()).contains("newer");
  }

  @Test
  void attachmentShowsAsAnImageOnlyIfItIsARasterImage() throws IOException {
    ByteArrayOutputStream png = new ByteArrayOutputStream();
    ImageIO.write(new BufferedImage(30, 20, BufferedImage.TYPE_INT_RGB), "png", png);
    String svg = "<svg xmlns='http://www.w3.org/2000/svg' width='9' height='9'/>";
    group.execute("CREATE TABLE photos (id INTEGER PRIMARY KEY, photo TEXT ATTACHMENT)");
    group.execute(
        "INSERT INTO photos VALUES (1, ?), (2, ?)",
        group.getAttachments().addAttachment(new ByteArrayInputStream(svg.getBytes(UTF_8))),
        group.getAttachments().addAttachment(new ByteArrayInputStream(png.toByteArray())));
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    submitQuery("SELECT * FROM photos ORDER BY id");

    assertThat(findVisible("#result img").getDomProperty("naturalWidth")).isEqualTo("30");
    waitForText("#result tbody tr", "Save " + svg.length() + " B");
    assertThat(browser.findElements(By.cssSelector("#result img"))).hasSize(1);
  }

  @Test
  void resultIsLiveAndPaged() {
    group.execute(
        "WITH n(i) AS (SELECT 1000 UNION ALL SELECT i + 1 FROM n LIMIT 150) INSERT INTO notes SELECT i, x'00ff' FROM n");
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    submitQuery("/* ' */ SELECT * FROM notes WHERE id <> '--' ORDER BY id DESC; -- all");
    waitForText("#sql-summary", "rows 1–100 of 150");
    findVisible("#next-page").click();
    waitForText("#sql-summary", "rows 101–150 of 150");
    waitForText("#result tbody tr", "1049 x'00ff' (2 B)");

    group.execute("INSERT INTO notes VALUES ('1049a', CAST('hi' AS BLOB))");
    waitForText("#result tbody tr", "1049a x'6869' (2 B, \"hi\")");
    group.execute("DELETE FROM notes WHERE id > '1009'");
    waitForText("#sql-summary", "rows 1–10 of 10");
  }

  @Test
  void adminManagesMembersAndTheRemovedDeviceExplainsItsState() {
    Group joined =
        second.joinGroup(group.createInvitation(InvitationOptions.DEFAULT.withMaxUses(3)).text());
    joined.whenWritable().join();
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    waitForText("#invitations", "Can read and write");
    waitForText("#invitations", "1/3");
    clickAndConfirm("#invitations button");
    waitForText("#invitations", "revoked");
    clickAndConfirm("#members tr:not(:has(button)) option");
    waitForText("#member-error", "admin");
    WebElement outdatedRow = findVisible("#members tr:has(button)");
    clickAndConfirm("#members tr:has(button) option");
    createWait().until(driver -> joined.getStatus().state() == GroupState.READ_ONLY);
    createWait().until(ExpectedConditions.stalenessOf(outdatedRow));
    clickAndConfirm("#members button");
    createWait().until(driver -> group.getMembers().size() == 1);

    browser.get(server.getLocalUrl() + SECOND + "/#token=" + TOKEN);
    waitForText("#explanation", "was removed from the group");
    group.delete();
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    waitForText("#explanation", "has deleted this group");
    waitForText("#groups", "(deleted)");
  }

  @Test
  void conflictShowsItsLostValuesUntilDismissed() {
    Group joined = second.joinGroup(group.createInvitation().text());
    joined.whenWritable().join();
    group.runTransaction(
        transaction -> {
          transaction.execute("INSERT INTO notes VALUES ('a', x'01" + "ab".repeat(60) + "')");
          joined.execute("INSERT INTO notes VALUES ('a', x'02" + "ab".repeat(60) + "')");
        });
    createWait().until(driver -> group.getConflicts().size() + joined.getConflicts().size() > 0);
    boolean founderWon = group.getConflicts().isEmpty();
    browser.get(server.getLocalUrl() + (founderWon ? SECOND : "") + "/#token=" + TOKEN);

    waitForText("#conflicts", "A concurrent write replaced");
    waitForText(
        "#conflicts", "notes 'a' body = " + (founderWon ? "x'02" : "x'01") + "ab".repeat(60) + "'");
    clickAndConfirm("#conflicts button");
    waitForText("#conflicts", "None.");
  }

  @Test
  void explainsAnUnreadableGroupAndAnUnresponsiveNode() throws IOException {
    server.close();
    founder.close();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve("0/groups"), "*.db")) {
      Files.writeString(files.iterator().next(), "x".repeat(8_192));
    }
    founder = Device.builder(directory.resolve("0")).open();
    server = createServer();
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    waitForText("#groups", "(unreadable)");
    findVisible("#unreadable-reason");

    pauseRequests();
    WebElement notice = findVisible("#unresponsive");
    browser.executeScript("resume()");
    createWait().until(ExpectedConditions.invisibilityOf(notice));
  }

  @Test
  void clickOnAnotherGroupBlocksThePanelAndAnEarlierWriteReportsItsOutcome() {
    Group other = founder.createGroup("other", List.of(NOTES_TABLE));
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    findVisible("#sql").sendKeys("INSERT INTO notes VALUES ('a', 1)");
    boolean showsOther = findVisible("#title").getText().equals("other");
    pauseRequests();
    findVisible("#execute").click();

    findVisible("#groups button[aria-current=false]").click();

    assertThat(browser.findElement(By.id("execute")).isDisplayed()).isFalse();
    browser.executeScript("resume()");
    waitForText("#title", showsOther ? "test" : "other");
    waitForText("#earlier-write", (showsOther ? "other" : "test") + " was committed");
    assertThat((showsOther ? other : group).query("SELECT * FROM notes").rows()).hasSize(1);
  }

  @Test
  void writeWhoseResponseWasLostIsNotRepeated() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    loseNextWriteResponse();
    findVisible("#sql").sendKeys("INSERT INTO notes VALUES (uuid(), 1)");
    findVisible("#execute").click();
    findVisible("#sql-error");

    for (int expectedRowCount : List.of(1, 2)) {
      findVisible("#execute").click();
      waitForText("#sql-summary", "Changed rows: 1");
      assertThat(group.query("SELECT * FROM notes").rows()).hasSize(expectedRowCount);
    }
  }

  @Test
  void statementThatIsTypedAgainAfterALostResponseRuns() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    loseNextWriteResponse();
    findVisible("#sql").sendKeys("DELETE FROM notes");
    findVisible("#execute").click();
    findVisible("#sql-error");
    group.execute("INSERT INTO notes VALUES ('a', 1)");

    findVisible("#sql").clear();
    findVisible("#sql").sendKeys("DELETE FROM notes");
    findVisible("#execute").click();

    waitForText("#sql-summary", "Committed. Changed rows: 1");
    assertThat(group.query("SELECT * FROM notes").rows()).isEmpty();
  }

  @Test
  void everyConflictIsOnAPage() {
    group.execute("CREATE TABLE tags (id INTEGER PRIMARY KEY, note_id TEXT REFERENCES notes)");
    group.seed(
        List.of(
            SqlStatement.of(
                "WITH n(i) AS (SELECT 7001 UNION ALL SELECT i + 1 FROM n LIMIT 550) INSERT INTO tags SELECT i, 'none' FROM n")));
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);

    for (int pageIndex = 0; pageIndex < 5; pageIndex++) {
      waitForText("#conflicts tbody tr", "tags " + (7001 + 100 * pageIndex));
      findVisible("#next-conflicts").click();
    }
    waitForText("#conflicts tbody tr:last-child", "tags 7550");
    waitForText("#conflict-summary", "501–550 of 550");
    assertThat(findVisible("#next-conflicts").isEnabled()).isFalse();

    group.execute("DELETE FROM tags WHERE id > 7150");
    waitForText("#conflict-summary", "101–150 of 150");
  }

  @Test
  void replacedQueriesStopInTheBrowserAndInTheNode() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    for (int index = 0; index < 8; index++) {
      submitQuery(
          "WITH n(i) AS (SELECT " + index + " UNION ALL SELECT i FROM n) SELECT count(*) FROM n");
      createWait().until(driver -> countRunningQueries() > 0);
    }
    submitQuery("SELECT 'last'");

    // The node ends a query by itself after 30 s.
    createWait()
        .withTimeout(Duration.ofSeconds(15))
        .until(
            driver ->
                browser.findElement(By.id("result")).getText().contains("last")
                    && countRunningQueries() == 0);
    assertThat(browser.findElement(By.id("unresponsive")).isDisplayed()).isFalse();
  }

  @Test
  void reloadKeepsTheSelectedGroup() {
    founder.createGroup("other", List.of());
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    String otherName = findVisible("#title").getText().equals("other") ? "test" : "other";
    findVisible("#groups button[aria-current=false]").click();
    waitForText("#title", otherName);

    browser.navigate().refresh();

    assertThat(findVisible("#title").getText()).isEqualTo(otherName);
  }

  @Test
  void nodeWithoutAnAddressExplainsWhyItCannotInvite() {
    Group unreachable = second.createGroup("alone", List.of());
    browser.get(server.getLocalUrl() + SECOND + "/#token=" + TOKEN);
    findVisible("#invite-form button").click();

    waitForText("#invite-error", "--listen");
    assertThat(unreachable.getInvitations()).isEmpty();
  }

  @Test
  void pendingCreationIsNotSubmittedAgain() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    WebElement inviteButton = findVisible("#invite-form button");
    pauseRequests();
    findVisible("#group-name").sendKeys("Once", Keys.ENTER, Keys.ENTER);
    inviteButton.click();
    browser.executeScript("arguments[0].click()", inviteButton);

    assertThat(
            browser.executeScript(
                "return pausedMethods.filter((method) => method === 'POST').length"))
        .isEqualTo(2L);
  }

  @Test
  void revokedInvitationDisappears() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    findVisible("#invite-form button").click();
    WebElement invitation = findVisible("#invitation");

    group.revokeInvitation(group.getInvitations().get(0).id());

    createWait().until(ExpectedConditions.invisibilityOf(invitation));
  }

  @Test
  void stoppedNodeGetsTheNoticeAndNoState() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    waitForText("#state", "WRITABLE");

    browser.executeScript("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))");

    findVisible("#unresponsive");
    waitForText("#state", "UNKNOWN");
    assertThat(browser.findElement(By.id("status")).getText()).isEmpty();
  }

  @Test
  void tokenThatIsAddedToAnOpenPageSignsIn() {
    browser.get(server.getLocalUrl() + "/");
    findVisible("#token");

    browser.executeScript("location.hash = arguments[0]", "token=" + TOKEN);

    waitForText("#state", "WRITABLE");
    assertThat(browser.getCurrentUrl()).doesNotContain(TOKEN);
  }

  @Test
  void queryShowsTheColumnsAndErrorsOfTheApi() {
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    for (int rowCount : List.of(1, 50_000)) {
      submitQuery(
          "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT "
              + rowCount
              + ") SELECT i, i FROM n");
      waitForText("#sql-summary", "of " + rowCount);
      assertThat(findVisible("#result thead").getText()).isEqualTo("i i");
    }
    submitQuery("SELECT 'abc");
    waitForText("#sql-error", "character 8");
    submitQuery("SELECT id FROM notes WHERE id<3) WHERE (1");
    findVisible("#sql-error");
  }

  @Test
  void removedDeviceShowsNoOutdatedMembership() {
    Group joined = second.joinGroup(group.createInvitation().text());
    joined.whenWritable().join();
    browser.get(server.getLocalUrl() + "/#token=" + TOKEN);
    findVisible("#members button").click();
    Alert confirmation = createWait().until(ExpectedConditions.alertIsPresent());
    String question = confirmation.getText();
    confirmation.accept();
    createWait().until(driver -> joined.getStatus().state() == GroupState.REMOVED);

    browser.get(server.getLocalUrl() + SECOND + "/#token=" + TOKEN);

    waitForText("#members", "not a member");
    waitForText("#invitations", "not a member");
    assertThat(question).contains("revokes all open invitations");
  }

  private void loseNextWriteResponse() {
    browser.executeScript(
        """
    const send = window.fetch;
    window.fetch = async (url, options) => {
      const response = await send(url, options);
      if (url.endsWith("/execute")) {
        window.fetch = send;
        throw new TypeError("Failed to fetch");
      }
      return response;
    };
    """);
  }

  private static long countRunningQueries() {
    return Thread.getAllStackTraces().values().stream()
        .filter(
            frames ->
                Arrays.stream(frames).anyMatch(frame -> frame.getMethodName().equals("runQuery")))
        .count();
  }

  /** Holds back every request until the script {@code resume()} runs. */
  private void pauseRequests() {
    browser.executeScript(
        """
    const send = window.fetch;
    const resumed = new Promise((resolve) => (window.resume = resolve));
    window.pausedMethods = [];
    window.fetch = (url, options) => {
      pausedMethods.push(options.method);
      return resumed.then(() => send(url, options));
    };
    """);
  }

  private void clickAndConfirm(String selector) {
    findVisible(selector).click();
    createWait().until(ExpectedConditions.alertIsPresent()).accept();
  }

  private void submitQuery(String sql) {
    findVisible("#sql").clear();
    findVisible("#sql").sendKeys(sql, Keys.chord(Keys.CONTROL, Keys.ENTER));
  }

  private String scanQrCode(WebElement canvas) throws Exception {
    String png =
        (String) browser.executeScript("return arguments[0].toDataURL().split(',')[1]", canvas);
    BufferedImage image = ImageIO.read(new ByteArrayInputStream(Base64.getDecoder().decode(png)));
    int size = image.getWidth();
    RGBLuminanceSource pixels =
        new RGBLuminanceSource(size, size, image.getRGB(0, 0, size, size, null, 0, size));
    return new QRCodeReader()
        .decode(
            new BinaryBitmap(new GlobalHistogramBinarizer(pixels)),
            Map.of(DecodeHintType.PURE_BARCODE, true))
        .getText();
  }

  private WebElement findVisible(String selector) {
    return createWait()
        .until(ExpectedConditions.visibilityOfElementLocated(By.cssSelector(selector)));
  }

  private void waitForText(String selector, String expected) {
    createWait()
        .until(
            ExpectedConditions.textToBePresentInElementLocated(By.cssSelector(selector), expected));
  }

  private WebDriverWait createWait() {
    return new WebDriverWait(browser, Duration.ofSeconds(30), Duration.ofMillis(50));
  }

  private static File findProgram(String name) {
    Optional<File> program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    assumeTrue(program.isPresent(), name + " is not on PATH");
    return program.orElseThrow();
  }
}
