package aloof.web;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;
import tools.jackson.databind.JsonNode;

/** The forms of auditors and operators overwrite nothing unseen, and outlast their page. */
class FormsPageTest extends OneBankPages {
  private static JsonNode policy() {
    return admin.get("/v1/policy").ok().path("policy");
  }

  private static void colleagueSets(String setting, Object value) {
    admin.change("PATCH", "/v1/policy", Map.of(setting, value)).ok();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aColleaguesNewerCapIsNotReplacedUnasked(boolean polled) throws IOException {
    colleagueSets("cap", 5000);
    visit(admin, "admin", "privacy");
    browser.type("#policy-cap", "9000");
    browser.stall(polled ? "^$" : "policy$", "GET");
    colleagueSets("cap", 100);
    if (polled) {
      browser.shows("#totals", "of at most 100");
    }
    browser.click("#save-policy");
    browser.unstall();
    browser.shows("#policy-clash", "100", "9,000");
    browser.screenshot("policy-clash");
    browser.checkSound();
    assertEquals(100, policy().path("cap").asInt());
    browser.click("#replace-policy");
    browser.shows("#policy-outcome", "Saved.");
    assertEquals(9000, policy().path("cap").asInt());

    colleagueSets("cap", 200);
    browser.holds("#policy-cap", "200");
    browser.lists("#policy-outcome", List.of(""));
  }

  @Test
  void anUnconfirmedRevocationCanBeRepeatedAfterAReload() {
    String id = admin.issue("Lee", "analyst").get("/v1/me").ok().at("/account/id").asString();
    visit(admin, "admin", "access");
    browser.loseNextAnswer();
    browser.click("#revoke-" + id);
    browser.confirm();
    browser.shows("#tokens tr", "Lee", "Repeat");
    browser.reload();
    browser.shows("#tokens tr", "Lee", "Revoked", "Not confirmed");
    browser.click("#tokens button", "Repeat");
    browser.lists("#tokens .notice", List.of());
  }

  @Test
  void aColleaguesChangeToAnotherSettingIsKept() {
    visit(admin, "admin", "privacy");
    browser.type("#policy-cap", "7000");
    colleagueSets("allowance", 77);
    browser.holds("#policy-allowance", "77");
    browser.click("#save-policy");
    browser.shows("#policy-outcome", "Saved.");
    assertEquals(7000, policy().path("cap").asInt());
    assertEquals(77, policy().path("allowance").asInt());
  }

  @ParameterizedTest
  @CsvSource({"301, false", "302, true"})
  void anUnconfirmedPolicyOutlastsAReloadAndAFailover(int cap, boolean failover) {
    visit(admin, "admin", "privacy");
    browser.type("#policy-cap", "" + cap);
    browser.stall("policy", "PATCH");
    browser.click("#save-policy");
    interrupt(failover);
    browser.holds("#policy-cap", "" + cap);
    browser.shows("#policy-outcome", "Not confirmed");
    assertTrue(browser.asksBeforeClosing());
    browser.click("#sign-out");
    assertTrue(browser.decline().contains("policy"));
    browser.click("#save-policy");
    browser.shows("#policy-outcome", "Saved.");
    assertEquals(cap, policy().path("cap").asInt());
    assertFalse(browser.asksBeforeClosing());
  }

  @Test
  void withdrawingAQuestionAsksFirst() {
    colleagueSets("agree", List.of(Map.of("top", 7, "neighbors", 3)));
    JsonNode before = policy();
    visit(admin, "admin", "privacy");
    browser.click("#agreed tr:last-child .withdraw");
    assertTrue(browser.decline().contains("The top 7 "));
    assertEquals(before, policy());
  }

  @Test
  void anUnconfirmedWithdrawalOutlastsAFailover() {
    colleagueSets("agree", List.of(Map.of("top", 9, "neighbors", 4)));
    visit(admin, "admin", "privacy");
    browser.stall("policy", "PATCH");
    browser.click("#agreed tr:last-child .withdraw");
    browser.confirm();
    interrupt(true);
    browser.shows("#agreed .notice", "Not confirmed", "The top 9 ");
    browser.click("#agreed tr:last-child .withdraw");
    browser.confirm();
    browser.shows("#policy-changes", "Withdrawn: The top 9 ");
    browser.lists("#agreed .notice", List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewSecretStaysUntilItsIssuerHasIt(boolean failover) {
    visit(admin, "admin", "access");
    browser.type("#holder", "Eli", Keys.ENTER);
    browser.shows(".secret");
    List<String> secret = browser.texts(".secret");
    interrupt(failover);
    browser.lists(".secret", secret);
    assertTrue(browser.asksBeforeClosing());
    browser.click("#issuer button", "Done");
    browser.confirm();
    browser.lists(".secret", List.of());
    assertFalse(remembered().contains(secret.getFirst()));
  }

  @Test
  void aNewSecretEndsWithItsIssuersSignIn() {
    Http issuer = admin.issue("Dag", "operator");
    visit(issuer, "Dag", "access");
    browser.type("#holder", "Eli", Keys.ENTER);
    browser.shows(".secret");
    String secret = browser.texts(".secret").getFirst();
    revoke(issuer);
    assertFalse(remembered().contains(secret));
  }

  private static String remembered() {
    return String.valueOf(
        browser.driver.executeScript("return JSON.stringify([sessionStorage, localStorage])"));
  }

  @Test
  void aTokenWhoseAnswerWasLostIsFetchedAtAnotherGateway() {
    visit(admin, "admin", "access");
    browser.type("#holder", "Gus");
    browser.click("#issuer [value=loader]");
    browser.type("#days", "30");
    browser.loseNextAnswer();
    browser.click("#issue-token");
    browser.shows("#issuer", "does not answer");
    interrupt(true);
    browser.holds("#holder", "Gus");
    browser.shows("#issuer", "Not confirmed");
    browser.click("#issue-token");
    browser.shows(".secret");
    var tokens = admin.get("/v1/tokens").ok().path("tokens").valueStream();
    assertEquals(1, tokens.filter(each -> each.path("name").asString().equals("Gus")).count());
  }

  @Test
  void whatIsTypedInTheStartFormOutlastsAChangeOfItsQuestion() {
    visit(admin, "admin", "runs");
    browser.type("#top", "7");
    browser.rewriteAnswers("\"(top|neighbors)\":[0-9]+", "\"$1\":77");
    browser.holds("#neighbors", "77");
    browser.holds("#top", "7");
  }
}
