package aloof.web.review;

import aloof.ledger.RunJson.Run;
import aloof.web.http.Call;
import aloof.web.http.Csv;
import aloof.web.http.Csv.Column;
import aloof.web.http.Reply;
import aloof.web.review.ReviewApi.Review;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A list as a file. Files get renamed and rows get copied, so each row says what is missing. */
final class ListExport {
  /** More of the longest names would pass a file system's limit. */
  private static final int MOST_BANKS_IN_NAME = 3;

  private ListExport() {}

  static Reply of(Call call, Review review, String nameEnd) {
    List<Column<Row>> columns = new ArrayList<>(Row.COLUMNS);
    columns.addAll(AnalystVerdict.columns(Row::verdict));
    addAbsent(columns, "absent_banks", review.run());
    addAbsent(columns, "previous_absent_banks", review.previous());
    addProvisional(columns, "list", review.run());
    addProvisional(columns, "previous_list", review.previous());
    if (review.lacks() != null) {
      columns.add(new Column<>("lacks", _ -> review.lacks()));
    }
    if (review.run().perBank() != null) {
      columns.add(new Column<>("bank_rank", Row::bankRank));
    }
    columns.add(new Column<>("time", Row::time));
    if (review.run().after() != null) {
      columns.add(new Column<>("late", Row::late));
    }
    review.attributes().forEach(name -> addNamed(columns, "attribute_", name, Row::attributes));
    review.features().forEach(name -> addNamed(columns, "feature_", name, Row::values));
    return Csv.export(call, name(review.run()) + nameEnd, columns, review.rows(), review);
  }

  /** The prefix is only for a name that is taken, such as that of a feature called score. */
  static <T> void addNamed(
      List<Column<T>> columns,
      String prefix,
      String name,
      Function<T, @Nullable Map<String, ?>> cells) {
    List<String> taken = Lists.transform(columns, column -> Ascii.toLowerCase(column.name()));
    String title = name;
    while (taken.contains(Ascii.toLowerCase(title))) {
      title = prefix + title;
    }
    columns.add(new Column<T>(title, row -> cell(cells.apply(row), name)));
  }

  private static @Nullable Object cell(@Nullable Map<String, ?> cells, String name) {
    return cells == null ? null : cells.get(name);
  }

  private static void addAbsent(List<Column<Row>> columns, String name, @Nullable Run run) {
    List<String> absent = run == null ? null : run.absentBanks();
    if (absent != null) {
      columns.add(new Column<>(name, _ -> String.join(" | ", absent)));
    }
  }

  private static void addProvisional(List<Column<Row>> columns, String name, @Nullable Run run) {
    if (run != null && run.without() != null) {
      columns.add(new Column<>(name, _ -> "provisional"));
    }
  }

  private static String name(Run run) {
    String name = "aloof-run-" + run.run() + (run.without() == null ? "" : "-provisional");
    List<String> absent = run.absentBanks();
    if (absent == null) {
      return name;
    }
    return name
        + "-without-"
        + (absent.size() > MOST_BANKS_IN_NAME
            ? absent.size() + "-banks"
            : String.join("-", absent));
  }
}
