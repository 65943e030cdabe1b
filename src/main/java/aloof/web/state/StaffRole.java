package aloof.web.state;

import aloof.model.Refusal;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.Locale;

/** What a token lets one of a bank's people do. Each route names the roles it admits. */
public enum StaffRole {
  ANALYST,
  LOADER,
  OPERATOR,
  AUDITOR;

  @JsonCreator
  static StaffRole named(String name) {
    return Arrays.stream(values())
        .filter(role -> role.toString().equals(name))
        .findAny()
        .orElseThrow(() -> new Refusal("A role is analyst, loader, operator or auditor."));
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
