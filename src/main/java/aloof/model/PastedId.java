package aloof.model;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An id as a person pastes it from a page, a spreadsheet or one of our exports. */
public final class PastedId {
  /** Every kind of space, and the invisible marks that copying picks up. */
  private static final CharMatcher BLANK =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\uFEFF\u200B\u200E\u200F"));

  private PastedId() {}

  /**
   * The ids that the text may mean, the most literal first and the barest last. A text id may
   * itself begin with a space or an apostrophe, so only the bank's data can tell. Refuses a text
   * that can be no id.
   */
  public static List<RecordId> readings(String text, Schema schema) {
    String trimmed = BLANK.trimFrom(text);
    boolean quoted = trimmed.length() > 1 && trimmed.startsWith("\"") && trimmed.endsWith("\"");
    String cell =
        quoted ? trimmed.substring(1, trimmed.length() - 1).replace("\"\"", "\"") : trimmed;
    String bare = cell.startsWith("'") ? cell.substring(1) : cell;
    Set<RecordId> ids = new LinkedHashSet<>();
    List<Refusal> refusals = new ArrayList<>();
    for (String reading : List.of(text, trimmed, cell, bare, BLANK.trimFrom(bare))) {
      try {
        ids.add(schema.parseId(reading));
      } catch (Refusal e) {
        refusals.add(e);
      }
    }
    if (ids.isEmpty()) {
      throw refusals.getFirst();
    }
    return List.copyOf(ids);
  }
}
