package aloof.testing;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Messages of any type with random fields. Values come from few, so that they often refer to each
 * other.
 */
public final class RandomMessages {
  private static final List<Long> NUMBERS =
      List.of(0L, 1L, 1L, 1L, 2L, 2L, 3L, 50L, -1L, Long.MAX_VALUE, Long.MIN_VALUE);
  private static final List<String> TEXTS =
      List.of("", "a", "a", "b", "b", "c", "operator", "é".repeat(300));

  /** Some types hold messages of their own kind. */
  private static final int MAX_DEPTH = 8;

  private RandomMessages() {}

  public static <B extends Message.Builder> B fill(B builder, Random random) {
    return fill(builder, random, MAX_DEPTH);
  }

  private static <B extends Message.Builder> B fill(B builder, Random random, int depth) {
    if (depth == 0) {
      return builder;
    }
    List<FieldDescriptor> fields = new ArrayList<>(builder.getDescriptorForType().getFields());
    Collections.shuffle(fields, random);
    for (FieldDescriptor field : fields) {
      if (field.isRepeated()) {
        for (int count = random.nextInt(3); count > 0; count--) {
          builder.addRepeatedField(field, value(builder, field, random, depth));
        }
      } else if (random.nextInt(4) > 0) {
        builder.setField(field, value(builder, field, random, depth));
      }
    }
    return builder;
  }

  private static Object value(
      Message.Builder parent, FieldDescriptor field, Random random, int depth) {
    long number = NUMBERS.get(random.nextInt(NUMBERS.size()));
    return switch (field.getJavaType()) {
      case INT -> Ints.saturatedCast(number);
      case LONG -> number;
      case FLOAT -> (float) number;
      case DOUBLE -> number < 0 ? Double.NaN : (double) number;
      case BOOLEAN -> random.nextBoolean();
      case STRING -> TEXTS.get(random.nextInt(TEXTS.size()));
      case BYTE_STRING ->
          ByteString.copyFrom(new byte[List.of(0, 8, 16, 32).get(random.nextInt(4))]);
      case ENUM ->
          field
              .getEnumType()
              .findValueByNumberCreatingIfUnknown(
                  random.nextInt(field.getEnumType().getValues().size() + 1));
      case MESSAGE -> fill(parent.newBuilderForField(field), random, depth - 1).build();
    };
  }
}
