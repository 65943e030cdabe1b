package aloof.storage.load;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.RivalQuery;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What a load's source has no column for, and so would strip from the records that it replaces. */
public record Lacks(boolean time, List<String> attributes) {
  public static final Lacks NOTHING = new Lacks(false, List.of());

  /** Refuses the load if one of those records has any of it, and its new row has not. */
  void refuseStripping(Schema rows, LoadReview review) {
    var query = RivalQuery.newBuilder().addAllNewAttributes(rows.attributes()).build();
    refuse(
        () -> review.isContested(query.toBuilder().setWithTime(true).build(), 0),
        () -> review.isContested(query.toBuilder().addAllWithAttributes(attributes).build(), 0));
  }

  void refuse(BooleanSupplier stripsTime, BooleanSupplier stripsAttribute) {
    if (time && stripsTime.getAsBoolean()) {
      throw new Refusal(
          "The load names no time column, and would replace records that have event times. Give --time-column, or --accept-stripping if they are to lose them.");
    }
    if (!attributes.isEmpty() && stripsAttribute.getAsBoolean()) {
      throw new Refusal(
          "The load has no column '%s', and would replace records that have such an attribute. Add it, or give --accept-stripping if they are to lose it."
              .formatted(String.join("' or '", attributes)));
    }
  }
}
